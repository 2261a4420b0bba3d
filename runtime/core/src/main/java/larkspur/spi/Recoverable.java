package larkspur.spi;

import java.util.List;

/**
 * A service whose unfinished work recovery replaces. Recovery first drops all the service's waiting calls and events, and takes their
 * subjects. Later the {@link RecoveryRules} decide each subject, and an event of theirs tells the service how to go on.
 */
public interface Recoverable {
    /** Whether the event is one by which recovery tells this service how to go on. */
    default boolean isOutcome(Message event) {
        return false;
    }

    /** Replaces all that the service has of the event's subject. */
    default void onOutcome(Transaction tx, Message event) {}

    /** The tables, keyed by subject, in which the service has a row for as long as it has not finished with that subject. */
    default List<Table<?>> unfinishedSubjects() {
        return List.of();
    }

    /** Lets the service keep what only this event has, which it had set aside or had not delivered yet. */
    default void onDropped(Transaction tx, Message event) {}

    /** Lets the service keep what only this call has. */
    default void onDropped(Transaction tx, Subject subject, Call call) {}
}
