package larkspur.engine.calls;

import larkspur.spi.v1.Verdict;

/** How a {@link CallAttempt} ended. By then the task's call has the key and the doubt that its next attempt must start from. */
sealed interface Outcome {
    /** The provider's yes or no. If a look-up fetched it, it is the provider's last word on the key. */
    record Decided(Verdict verdict, boolean lookedUp) implements Outcome {}

    /** The provider will never take this request, and it had no effect. */
    record Invalid(String error) implements Outcome {}

    /** The call's deadline has passed, and it has had no effect. */
    record Expired() implements Outcome {}

    /** The attempt was cut short through no fault of the provider's, as when this node stood still or its shard closed. */
    record Interrupted() implements Outcome {}

    /** The key that was in doubt has been closed without a verdict, and the next has not been sent. */
    record KeyClosed() implements Outcome {}

    /** See {@link larkspur.spi.Caller#onDuplicate}. */
    record Duplicate(String of, boolean ofThisTimeline) implements Outcome {}

    record Throttled() implements Outcome {}

    /** See {@link Provider.Pending}. */
    record Pending() implements Outcome {}

    /** A look-up was turned down, or its answer can't be read. */
    record Unusable(String error) implements Outcome {}

    /** The flag says that it was the other provider that failed: the call could not leave without a word from that one. */
    record Failed(String error, boolean elsewhere) implements Outcome {}
}
