package larkspur.client;

import java.time.Duration;

/** What became of placing an order. */
public sealed interface Placement {
    /**
     * The order survives the loss of any one node.
     *
     * @param repeated it existed already, from an earlier call or an earlier try of this one
     */
    record Accepted(Order order, boolean repeated) implements Placement {}

    /**
     * The shop is full or the customer has reached a limit, and no order exists under the key.
     *
     * @param code {@code backlog_full}, {@code storage_full}, {@code waiting_full} or {@code limit_reached}
     */
    record Refused(String code, Duration retryAfter) implements Placement {}

    /** The order may or may not exist. Place it again under the same key, which can't make a second one. */
    record Undecided(Problem lastProblem) implements Placement {
        /**
         * This call certainly placed no order, and never will, as when the cluster was overloaded or down throughout. If no other call
         * has used the key, no order exists. Otherwise that call may have placed one.
         */
        public boolean placedNothing() {
            return lastProblem.code().equals(Problem.NOT_PLACED);
        }
    }
}
