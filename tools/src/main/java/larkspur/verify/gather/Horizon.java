package larkspur.verify.gather;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.jspecify.annotations.Nullable;

/**
 * Ends each list where the orders begin that a cluster had before any load, and that no ledger knows.
 *
 * @param first null if there are none
 */
public record Horizon(@Nullable Instant first) {
    private static final int LARGEST_PAGE = 100;
    private static final int USUAL_PAGE = 20;

    /** Old orders would fill a large page only to be left out, and the last of them would have to come from the archive. */
    int pageSize() {
        return first == null ? LARGEST_PAGE : USUAL_PAGE;
    }

    /** Only a page's last orders go, so an old order that stands before a newer one is still judged. */
    Exchange apply(Exchange answer) {
        if (first == null || !answer.hasList()) {
            return answer;
        }
        long firstMicros = ChronoUnit.MICROS.between(Instant.EPOCH, first);
        List<SeenOrder> kept = answer.getOrdersList().reversed().stream()
                .dropWhile(order -> order.getAcceptedMicros() < firstMicros)
                .toList()
                .reversed();
        return kept.size() == answer.getOrdersCount()
                ? answer
                : answer.toBuilder()
                        .clearOrders()
                        .addAllOrders(kept)
                        .clearNextCursor()
                        .build();
    }
}
