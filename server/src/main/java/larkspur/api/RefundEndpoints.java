package larkspur.api;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.events.OrderRef;
import larkspur.intake.v1.ListUnpaidRefunds;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.UnpaidRefund;
import larkspur.platform.Feature;
import larkspur.platform.Loop;
import tools.jackson.core.JsonGenerator;

/** Lists the whole cluster's refunds that are pending or have failed. */
final class RefundEndpoints {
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
        return ShardWalk.of(loop, shards, call, "refunds", new Refunds(status));
    }

    private record Refunds(String status) implements ShardWalk.Source<UnpaidRefund> {
        @Override
        public Request.Builder request(ByteString from, int limit) {
            return Request.newBuilder()
                    .setListUnpaidRefunds(ListUnpaidRefunds.newBuilder()
                            .setFailed(status.equals("failed"))
                            .setFrom(from)
                            .setLimit(limit));
        }

        @Override
        public List<UnpaidRefund> entries(Reply reply) {
            return reply.getUnpaidRefunds().getRefundsList();
        }

        @Override
        public ByteString next(Reply reply) {
            return reply.getUnpaidRefunds().getNext();
        }

        @Override
        public void write(JsonGenerator json, UnpaidRefund refund) {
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
