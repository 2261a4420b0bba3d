package larkspur.engine.gate;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one node may call one region of a provider. It sends only probes for an operation that is down, opens gradually, and
 * finds the provider's capacity without being told. The node's shards and services share it, and use it on the loop.
 */
public interface Gate {
    /** Calls are held at the first suspicion, which is cheap. Customers are told only once it has lasted this long. */
    Duration DOWN_AFTER = Duration.ofSeconds(3);

    /** Who is asking. Callers ask in this order, so it is also the order of priority. */
    enum Lane {
        /** First attempts of undos and captures, and of calls that replace what has just been undone. */
        URGENT,
        /** Calls that have failed once, or keep being throttled. Most are healthy, so they wait behind no call that is hopeless. */
        SECOND,
        /** Calls that have failed again. They get a bounded share, so that they neither crowd out nor starve. */
        RETRY,
        /** First attempts of forward steps. */
        FIRST,
        /** First attempts of forward steps after a replay. Whatever made their orders stick may still be there. */
        REPLAY,
        /** First tries of look-ups that no call waits for. They have turns of their own, since calls' look-ups would ask first. */
        READ;

        public boolean isFirstAttempt() {
            return this != SECOND && this != RETRY;
        }

        boolean hasHadTrouble() {
            return this != URGENT && this != FIRST && this != READ;
        }
    }

    /** What a gate can learn of its provider other than from calls. */
    interface Endpoint {
        /** Asks, with no effect, whether an operation would be served. It calls back later, on the loop. */
        void checkHealth(String operation, Consumer<Boolean> callback);

        /** How many requests can be under way before one has to wait on this node. */
        int concurrency();

        /** How long a call waits for its answer. */
        Duration callTimeout();
    }

    /** How a call went. */
    enum Result {
        /** The provider gave a verdict, whether yes or no. */
        ANSWERED,
        /** The provider said that it is over its capacity (429). */
        THROTTLED,
        /** The provider refused, erred, was unreadable or did not answer in time. */
        FAILED,
        /** Only a look-up was made. It took some of the provider's capacity, and says nothing of the operation. */
        LOOKED_UP,
        /** The permit was not used. */
        UNUSED
    }

    /** How long a call waits after so many 429s in a row: not at all after the first, and then from 0.1 s up to 6.4 s. */
    static long waitMillisAfter(int throttles) {
        return throttles < 2 ? 0 : 100L << Math.min(throttles - 2, 6);
    }

    /** What an operation's calls pass through. */
    Circuit circuit(String operation);

    /** For operators. */
    Status status();

    /** The health of one operation. All of a provider's circuits share its capacity. */
    interface Circuit {
        /**
         * A permit for one call, or null if the caller must wait and ask again: after any permit is finished, and every few
         * milliseconds while it has calls waiting.
         *
         * @param throttles how many of this call's last tries were throttled, in a row
         */
        @Nullable
        Permit tryAcquire(Lane lane, int throttles, Traits traits);

        default @Nullable Permit tryAcquire(Lane lane, int throttles) {
            return tryAcquire(lane, throttles, Traits.NONE);
        }

        default @Nullable Permit tryAcquire(Lane lane) {
            return tryAcquire(lane, 0);
        }

        /** Whether calls like this one are failing, throttled or hanging. It may be refused a permit that another would get. */
        boolean suspects(Traits traits);

        /** Whether a call that was throttled so often is being turned down for its own sake, while the provider serves others. */
        boolean singlesOut(int throttles);

        /** Whether the next first attempt should be the newest that waits, since the oldest may be failing by themselves. */
        boolean wantsNewest();

        /** True while the operation fails for everyone, as opposed to some orders. Retry budgets run while it is. */
        boolean isDown();

        /** For how long first attempts have been held back for want of answers, or zero. After a few seconds it is down. */
        Duration heldFor();

        /** Whether a call of this operation has had its verdict so lately. */
        boolean wasAnsweredWithin(Duration time);

        /** Orders are about to be given up, so the operation is probed once a second although it would have to wait for its turn. */
        void hastenProbe();

        /**
         * How long ago the latest failed call was sent, if retries are failing without exception. A retry at that moment would very
         * likely have failed too.
         */
        Optional<Duration> lastFoundHopeless();
    }

    /** Leave for one call, which is sent within a commit's time, after a look-up if an earlier one is in doubt. */
    interface Permit {
        /** See {@link larkspur.spi.Prefetchable}. */
        default long prefetch() {
            return 0;
        }

        /** The first request is leaving. Until now the wait was for this node's own commit, which says nothing of the provider. */
        void sent();

        /** The provider has answered 429 to the look-up, and not to the call itself. */
        default void lookUpWasThrottled() {}

        /** Counts one more request toward the provider's capacity: the look-up. */
        void countLookup();

        /** Called exactly once. */
        void finish(Result result);
    }

    /**
     * A gate's state.
     *
     * @param callsPerSecond the rate that the gate allows now; infinite until the provider has pushed back
     * @param recentCalls those that ended in the last 90 s, of which {@code recentFailures} failed
     */
    record Status(
            List<String> downOperations, double callsPerSecond, int inFlight, long recentCalls, long recentFailures) {
        /** Of two gates to one provider. A limit on either shows, so that an open gate doesn't hide it. */
        public Status and(Status other) {
            boolean bothLimited = Double.isFinite(callsPerSecond + other.callsPerSecond);
            return new Status(
                    Stream.concat(downOperations.stream(), other.downOperations.stream())
                            .distinct()
                            .toList(),
                    bothLimited
                            ? callsPerSecond + other.callsPerSecond
                            : Math.min(callsPerSecond, other.callsPerSecond),
                    inFlight + other.inFlight,
                    recentCalls + other.recentCalls,
                    recentFailures + other.recentFailures);
        }
    }
}
