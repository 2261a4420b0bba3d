package larkspur.api;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.storefront.OrderSearches;
import larkspur.intake.v1.ListUnpaidRefunds;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.UnpaidRefund;
import larkspur.platform.Feature;
import larkspur.platform.Loop;
import tools.jackson.core.JsonGenerator;

/** Lists the whole cluster's refunds that are pending or have failed. The cursor is a place among the orders' keys, so it outlasts a split. */
final class RefundEndpoints {
    /** Of thousands of shards most have none, so a page ends after this long even if it is not full. */
    private static final Duration LONG_ENOUGH = Duration.ofSeconds(1);

    private final Loop loop;
    private final Shards shards;
    private final Cluster cluster;

    RefundEndpoints(Loop loop, Shards shards, Cluster cluster) {
        this.loop = loop;
        this.shards = shards;
        this.cluster = cluster;
    }

    Runnable list(Call call) {
        String status =
                call.query().text("status").isEmpty() ? "failed" : call.query().text("status");
        if (!List.of("pending", "failed").contains(status)) {
            throw Problem.invalid("status", "must be pending or failed");
        }
        if (!Feature.REFUND_LISTS.isOnAt(cluster.settingsAccess().clusterVersion())) {
            throw new Problem(
                    409,
                    "unsafe",
                    "Refunds are listed from cluster version %d. Finish the upgrade first."
                            .formatted(Feature.REFUND_LISTS.firstVersion()));
        }
        Page page = new Page(call, status, call.query().limit());
        ByteString from = placeOf(call.query().text("cursor"));
        return () -> page.fillFrom(from);
    }

    private static ByteString placeOf(String cursor) {
        try {
            ByteString place = cursor.isEmpty()
                    ? OrderKeys.startOf(0)
                    : ByteString.copyFrom(Base64.getUrlDecoder().decode(cursor));
            if (place.size() < Short.BYTES) {
                throw Problem.badCursor();
            }
            return place;
        } catch (IllegalArgumentException _) {
            throw Problem.badCursor();
        }
    }

    private final class Page {
        private final Call call;
        private final String status;
        private final int limit;
        private final long beganNanos = loop.nanoTime();
        private final List<UnpaidRefund> refunds = new ArrayList<>();
        private final List<Integer> unanswered = new ArrayList<>();

        Page(Call call, String status, int limit) {
            this.call = call;
            this.status = status;
            this.limit = limit;
        }

        void fillFrom(ByteString from) {
            int shard = shards.map().shardOf(OrderSearches.bucketOf(from));
            ListUnpaidRefunds.Builder list = ListUnpaidRefunds.newBuilder()
                    .setFailed(status.equals("failed"))
                    .setFrom(from)
                    .setLimit(limit - refunds.size());
            shards.ask(
                    shard,
                    Request.newBuilder().setListUnpaidRefunds(list),
                    Duration.ZERO,
                    _ -> {
                        unanswered.add(shard);
                        goOn(OrderKeys.startOf(shards.map().rangeOf(shard).end()));
                    },
                    reply -> {
                        refunds.addAll(reply.getUnpaidRefunds().getRefundsList());
                        goOn(reply.getUnpaidRefunds().getNext());
                    });
        }

        private void goOn(ByteString next) {
            if (next.equals(OrderKeys.END)) {
                answer("");
            } else if (refunds.size() >= limit || loop.nanoTime() - beganNanos >= LONG_ENOUGH.toNanos()) {
                answer(Base64.getUrlEncoder().withoutPadding().encodeToString(next.toByteArray()));
            } else {
                loop.execute(() -> fillFrom(next));
            }
        }

        private void answer(String nextCursor) {
            call.ok(json -> {
                Json.objects(json, "refunds", refunds, this::write);
                Json.text(json, "next_cursor", nextCursor);
                Json.numbers(json, "unanswered_shards", unanswered);
            });
        }

        private void write(JsonGenerator json, UnpaidRefund refund) {
            OrderRef order = new OrderRef(refund.getOrder());
            json.writeStringProperty("id", refund.getId())
                    .writeStringProperty("customer", order.customer())
                    .writeStringProperty("order", order.id())
                    .writeStringProperty("status", status)
                    .writeNumberProperty("amount", refund.getAmount())
                    .writeStringProperty("currency", refund.getCurrency());
            Json.time(json, "since", refund.getSince());
        }
    }
}
