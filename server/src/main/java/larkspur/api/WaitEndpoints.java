package larkspur.api;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.events.OrderRef;
import larkspur.events.Steps;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.v1.ListOpenWaits;
import larkspur.intake.v1.OpenWait;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Feature;
import larkspur.platform.Loop;
import tools.jackson.core.JsonGenerator;

/** Lists the whole cluster's open waits. */
record WaitEndpoints(Loop loop, Shards shards, Features features) {
    Runnable list(Call call) {
        features.require(Feature.WAITS, "name");
        return ShardWalk.of(
                loop,
                shards,
                call,
                "waits",
                new Waits(WaitsInput.normalized(call.query().text("name"))));
    }

    private record Waits(String name) implements ShardWalk.Source<OpenWait> {
        @Override
        public Request.Builder request(ByteString from, int limit) {
            return Request.newBuilder()
                    .setListOpenWaits(ListOpenWaits.newBuilder()
                            .setName(name)
                            .setFrom(from)
                            .setLimit(limit));
        }

        @Override
        public List<OpenWait> entries(Reply reply) {
            return reply.getOpenWaits().getWaitsList();
        }

        @Override
        public ByteString next(Reply reply) {
            return reply.getOpenWaits().getNext();
        }

        @Override
        public void write(JsonGenerator json, OpenWait open) {
            OrderRef order = new OrderRef(open.getOrder());
            WaitTerms terms = open.getWait().getTerms();
            json.writeStringProperty("customer", order.customer())
                    .writeStringProperty("order", order.id())
                    .writeStringProperty("name", terms.getName())
                    .writeStringProperty("before", Steps.waitsAt(terms.getBefore()))
                    .writeStringProperty("then", terms.getPassesAtTimeout() ? "pass" : "cancel");
            Json.time(json, "until", open.getWait().getUntil());
            json.writeNumberProperty("total", open.getTotal()).writeStringProperty("currency", open.getCurrency());
        }
    }
}
