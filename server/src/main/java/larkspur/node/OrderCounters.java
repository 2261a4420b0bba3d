package larkspur.node;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import larkspur.intake.backlog.Setbacks;
import larkspur.intake.v1.OrderCounts;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;

/** Counts one shard's orders in this node's metrics. The shard's own totals would jump as its leader moves, so it hands them out. */
final class OrderCounters {
    /** A request that got no answer may still take orders, but not a minute later. */
    private static final int ANSWERS_AFTER_A_DOUBT = 30;

    private final MeterRegistry registry;
    private final BiConsumer<Request, Consumer<Optional<Reply>>> shard;
    private OrderCounts counted;
    private int answersWanted;

    /** @param process differs from that of any other process, also of this node */
    OrderCounters(long process, MeterRegistry registry, BiConsumer<Request, Consumer<Optional<Reply>>> shard) {
        this.registry = registry;
        this.shard = shard;
        this.counted = OrderCounts.newBuilder().setProcess(process).build();
    }

    /** A node that has lost the lead goes on asking until it has heard what it was handed. */
    void sample(boolean leading) {
        if (leading || answersWanted > 0) {
            shard.accept(
                    Request.newBuilder().setTakeCounts(counted).build(),
                    answer -> answer.ifPresentOrElse(this::count, () -> answersWanted = ANSWERS_AFTER_A_DOUBT));
        }
    }

    /** Whether no request is in doubt. */
    boolean isSettled() {
        return answersWanted == 0;
    }

    private void count(Reply reply) {
        answersWanted = Math.max(0, answersWanted - 1);
        OrderCounts handed = reply.getCounts();
        long accepted = handed.getAccepted() - counted.getAccepted();
        long settled = handed.getSettled() - counted.getSettled();
        if (accepted >= 0 && settled >= 0 && reply.hasCounts()) {
            for (int place = 0; place < handed.getSetbacksCount(); place++) {
                long more = handed.getSetbacks(place) - Setbacks.at(counted.getSetbacksList(), place);
                if (more > 0) {
                    String status = Setbacks.statusAt(place).name().toLowerCase(Locale.ROOT);
                    String reason = Setbacks.reasonAt(place).name().toLowerCase(Locale.ROOT);
                    registry.counter("larkspur.orders.setbacks", "status", status, "reason", reason)
                            .increment((double) more);
                }
            }
            counted = handed;
            registry.counter("larkspur.orders.accepted").increment((double) accepted);
            registry.counter("larkspur.orders.settled").increment((double) settled);
        }
    }
}
