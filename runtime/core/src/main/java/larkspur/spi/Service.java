package larkspur.spi;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One service's rules: plain functions from a transaction and an input to effects. They do no I/O and keep no state of
 * their own, so one instance serves every shard. If a method throws, its transaction has no effect.
 */
public interface Service {

    /** Also names its stores, so it never changes. */
    String name();

    /** From 0 to 6, and no other service's. It is in the key of each of its rows, so it never changes. */
    int number();

    /** The types of event that it may publish. It never learns who reacts to them. */
    Set<Integer> publishes();

    Set<Integer> reactsTo();

    /** How it keeps its state of a subject, if it has any. */
    default Optional<Layout<?>> layout() {
        return Optional.empty();
    }

    /**
     * Handles an event, exactly once. One sender's events come in order, except that one which fails is tried again behind
     * those that follow it, and then parked. One without a subject is never parked, and is tried until it succeeds.
     *
     * @throws UnreadableException to have the event parked at once
     */
    void onEvent(Transaction tx, Message event);

    /** The last part of a transaction that has kept this draft. It sets the subject's state, and whatever follows from the change. */
    default void finish(Transaction tx, Draft draft) {}

    /** Present if recovery replaces the service's unfinished work. Any other service gets each event as if nothing had happened. */
    default Optional<Recoverable> recovery() {
        return Optional.empty();
    }

    /** An event has been parked. It stays until {@link Transaction#takeParked}. If this throws, it is tried again instead. */
    void onParked(Transaction tx, Message event, String error);

    /** What the shard's split had better wait for, such as "its backlog to drain". The words should not change from moment to moment. */
    default Optional<String> splitWaitsFor(Transaction tx) {
        return Optional.empty();
    }

    /** Its tables that a split must read row by row. The runtime divides them, and holds a split back while they are large. */
    default List<WorkTable<?>> workTables() {
        return List.of();
    }

    /** Call it after a split, before the service starts. It must not use cells through these rows. */
    default Divider divider(Rows rows, Half half) {
        return _ -> {};
    }

    /** False if it has background work that writes nothing for now. A store whose services are at rest does its upkeep only every few seconds. */
    default boolean isAtRest(Transaction tx) {
        return true;
    }

    /** The part of {@link #upkeep} that deletes rows. It goes on while the rest waits for room on the disks. */
    default void prune(Transactions store) {}

    /**
     * Does a bounded amount of background work, several times a second. Whatever may throw belongs inside a piece.
     *
     * @return true to be called again sooner
     */
    default boolean upkeep(Transactions store) {
        return false;
    }
}
