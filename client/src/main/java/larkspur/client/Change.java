package larkspur.client;

/** What became of a request to change an order. */
public sealed interface Change<T> {
    /** It has taken effect. A cancellation or a refund also outlasts a restore of the cluster. */
    record Accepted<T>(T result) implements Change<T> {}

    /** The order's state doesn't allow it, and the problem's code says why. */
    record Refused<T>(Problem problem) implements Change<T> {}

    /** It may or may not take effect. Ask again, under the same key if it has one. */
    record Undecided<T>(Problem lastProblem) implements Change<T> {}
}
