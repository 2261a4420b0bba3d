package larkspur.client;

/** What became of a request to cancel or refund an order. */
public sealed interface Change<T> {
    /** It stands, also through a restore of the cluster. */
    record Accepted<T>(T result) implements Change<T> {}

    /** The order's state doesn't allow it, and the problem's code says why. */
    record Refused<T>(Problem problem) implements Change<T> {}

    /** It may or may not take effect. Ask again, for a refund under the same key. */
    record Undecided<T>(Problem lastProblem) implements Change<T> {}
}
