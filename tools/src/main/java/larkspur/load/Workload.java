package larkspur.load;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import larkspur.load.v1.Contents;
import tools.jackson.databind.JsonNode;

/**
 * A checked workload file. tests/README.md describes each field.
 *
 * @param json the file, with what it inherits
 * @param lineWeights how often a basket has one line, two lines and so on
 * @param marketplace whether its orders are {@link MarketplaceOrders}
 * @param timeline in order of time
 */
record Workload(
        String name,
        String json,
        double rate,
        Duration duration,
        Customers customers,
        Skus skus,
        List<Double> lineWeights,
        boolean marketplace,
        double duplicateShare,
        double cancelledShare,
        double refundedShare,
        double shippedShare,
        double erasedShare,
        double challengedShare,
        double shortageShare,
        double returnedShare,
        double declinedShare,
        double undeliverableShare,
        Reads reads,
        JsonNode latencyMs,
        List<Wait> waits,
        List<Mark> marks,
        List<Step> timeline) {

    record Customers(int count, double zipf, int hotAccounts, double hotShare) {}

    record Skus(int count, double zipf, int onSale, double saleShare, int sellingOut) {}

    record Reads(int perOrder, double listShare, double otherNodeShare, double etagShare) {}

    /** Singles out a share of the orders, or the one with a number, counted from 1. What is empty or 0 is not used. */
    record Mark(double share, int order, String tokenPrefix, String skuPrefix, String customer, int basketBytes) {}

    /** A wait that a share of the orders have. A share of those are passed within some time of their acceptance, and the rest time out.
     *
     * @param amendedShare of the passes
     * @param together the timeout counts from the start of the run, so that all these waits end at about one moment
     */
    record Wait(
            double share,
            Contents.Wait terms,
            boolean together,
            double passedShare,
            Duration passedWithin,
            double amendedShare) {}

    record Step(Duration at, Action action) {}

    sealed interface Action {}

    record SetRate(double rate) implements Action {}

    record SetFaults(Simulator provider, JsonNode rules) implements Action {}

    record SetSettings(Simulator provider, JsonNode settings) implements Action {}

    record Replay(JsonNode filter) implements Action {}

    enum Simulator {
        PAYMENT,
        WAREHOUSE;

        String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    boolean replays() {
        return timeline.stream().anyMatch(step -> step.action() instanceof Replay);
    }
}
