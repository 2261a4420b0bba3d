package larkspur.simulation;

import java.util.List;
import java.util.stream.IntStream;
import larkspur.load.v1.Exchange;

/**
 * Sorts a run's answers by the history that gave them. Each is forgotten, stale or current, and only current ones can be held to
 * every promise.
 *
 * @param all earliest first
 */
record Forks(List<Fork> all, Closures closures, Plan plan) {
    /** The run as it stood before the fork with this index. */
    Forks before(int index) {
        return new Forks(all.subList(0, index), closures, plan);
    }

    /** Whether the answer came from a twin, or between a copy and its restore. */
    boolean isForgotten(Exchange exchange) {
        return Clients.askedTheTwin(exchange)
                || all.stream()
                        .anyMatch(fork ->
                                fork.forgets(exchange.getSentMicros()) || fork.forgets(exchange.getAnsweredMicros()));
    }

    /**
     * Whether the answer came from a shard that was behind its providers and had not found that out yet. Nothing is stale after a
     * restore that was announced, in a shard that never closed, or where the {@linkplain OldCopies leases expose the copy}.
     */
    boolean isStale(Exchange exchange) {
        return Clients.askedTheTwin(exchange)
                || unannounced().stream()
                        .filter(fork -> !fork.isExposedFor(exchange.getCustomer()))
                        .anyMatch(fork -> fork.startMicros() <= exchange.getAnsweredMicros()
                                && exchange.getSentMicros() < closures.staleUntil(fork, exchange.getCustomer()));
    }

    boolean isCurrent(Exchange exchange) {
        return !isForgotten(exchange) && !isStale(exchange);
    }

    /** Whether the answer was forgotten in a rollback that its shard never noticed. */
    boolean isRolledBackUnseen(Exchange exchange) {
        return unannounced().stream()
                .anyMatch(fork -> fork.forgets(exchange.getAnsweredMicros())
                        && !fork.isExposedFor(exchange.getCustomer())
                        && !closures.hasClosedAfter(fork, exchange.getCustomer()));
    }

    /** Whether the answer came after the copy of a twin that then shut its shard out. */
    boolean isUnknownToATwin(Exchange exchange) {
        return all.stream()
                .anyMatch(fork -> fork.kind() == Fork.Kind.TWIN
                        && fork.copyMicros() <= exchange.getAnsweredMicros()
                        && exchange.getSentMicros() < closures.staleUntil(fork, exchange.getCustomer()));
    }

    /** Whether a twin may have served the customer: an operator let it take over, or no provider heard the cluster. */
    boolean mayHaveHadATwin(String customer) {
        return all.stream().anyMatch(fork -> fork.kind() == Fork.Kind.TWIN && !fork.isExposedFor(customer));
    }

    /** Whether a copy that nobody announced may have passed for the customer's shard. */
    boolean mayHavePassed(String customer) {
        return unannounced().stream().anyMatch(fork -> !fork.isExposedFor(customer));
    }

    List<Fork> unannounced() {
        return all.stream().filter(fork -> fork.kind() != Fork.Kind.RESTORE).toList();
    }

    /** The indexes of the forks that ended a history. */
    IntStream replacements() {
        return IntStream.range(0, all.size()).filter(index -> all.get(index).kind() != Fork.Kind.TWIN);
    }
}
