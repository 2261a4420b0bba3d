package larkspur.api;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.function.Consumer;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.OrderSearch;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Feature;
import larkspur.platform.Loop;
import larkspur.spi.Bytes;

/** The requests for orders whose customer is not known: one by its id, or all of a span of time. Each takes as many short steps as it needs. */
final class SearchEndpoints {
    private static final int OK = 200;
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 1000;
    /** A page takes no further step once it holds this much, or has taken this long. */
    private static final int ENOUGH_BYTES = 256 << 10;

    private static final Duration LONG_ENOUGH = Duration.ofSeconds(1);

    private final Loop loop;
    private final Shards shards;

    private final Features features;
    private final OrderJson json = new OrderJson();

    SearchEndpoints(Loop loop, Shards shards, Features features) {
        this.features = features;
        this.loop = loop;
        this.shards = shards;
    }

    Runnable find(Call call) {
        String id = call.id();
        int bucket = OrderRef.bucketOf(id)
                .orElseThrow(
                        () -> Problem.notFound("That is not an order's id, which is ord_ and 20 hexadecimal digits."));
        OrderSearch.Builder search = OrderSearch.newBuilder()
                .setStamp(OrderRef.stampOf(id))
                .setEndBucket(bucket + 1)
                .setLimit(1);
        return () -> find(call, search.setFrom(OrderKeys.startOf(bucket)));
    }

    Runnable export(Call call) {
        Query query = call.query();
        OrderSearch.Builder filter = OrderSearch.newBuilder().setSpan(spanOf(query, "accepted"));
        if (!(query.text("changed_from") + query.text("changed_before")).isEmpty()) {
            features.require(Feature.LINES, query.text("changed_from").isEmpty() ? "changed_before" : "changed_from");
            filter.setChanged(spanOf(query, "changed"));
        }
        Page page = new Page(call, filter.build(), (int) query.number("limit", 1, MAX_LIMIT, DEFAULT_LIMIT));
        SearchCursor cursor = SearchCursor.parse(query.text("cursor"));
        return () -> page.fillFrom(cursor);
    }

    private static OrderSearch.Span spanOf(Query query, String name) {
        OrderSearch.Span span = OrderSearch.Span.newBuilder()
                .setFrom(query.time(name + "_from", Long.MIN_VALUE))
                .setBefore(query.time(name + "_before", Long.MAX_VALUE))
                .build();
        if (span.getBefore() < span.getFrom()) {
            throw Problem.invalid(name + "_before", "must not be earlier than " + name + "_from");
        }
        return span;
    }

    private void find(Call call, OrderSearch.Builder search) {
        ask(search, call::fail, reply -> {
            if (reply.getOrders().getOrdersCount() > 0) {
                call.answerWith(() ->
                        call.respond(OK, Json.HEADERS, json.of(reply.getOrders().getOrders(0))));
            } else if (hasCoveredAll(search, reply)) {
                call.fail(
                        reply.getMayBeLost()
                                ? Problem.of(Refusal.ORDER_UNKNOWN)
                                : Problem.notFound("No order has that id."));
            } else {
                find(call, search.setFrom(nextPossible(new OrderRef(reply.getSearchedTo()), search.getStamp())));
            }
        });
    }

    /** One customer may have a million orders, which lie together, newest first. At most one of their keys has the stamp. */
    private static ByteString nextPossible(OrderRef reached, long stamp) {
        return stamp <= reached.stamp()
                ? OrderRef.of(reached.customer(), Math.max(0, stamp)).key()
                : Bytes.after(OrderRef.prefixOf(reached.customer()));
    }

    private void ask(OrderSearch.Builder search, Consumer<Problem> failed, Consumer<Reply> replied) {
        int shard = shards.map().shardOf(search.getEndBucket() - 1);
        shards.ask(shard, Request.newBuilder().setSearch(search), Duration.ZERO, failed, replied);
    }

    private static boolean hasCoveredAll(OrderSearch.Builder search, Reply reply) {
        return reply.getSearchedTo().equals(OrderKeys.startOf(search.getEndBucket()));
    }

    private final class Page {
        private final Call call;
        private final OrderSearch filter;
        private final int limit;
        private final long beganNanos = loop.nanoTime();
        private final OrderPage.Builder orders = OrderPage.newBuilder();
        private int bytes;

        Page(Call call, OrderSearch filter, int limit) {
            this.call = call;
            this.filter = filter;
            this.limit = limit;
        }

        void fillFrom(SearchCursor cursor) {
            int endOfShard =
                    shards.map().rangeOf(shards.map().shardOf(cursor.bucket())).end();
            OrderSearch.Builder search = filter.toBuilder()
                    .setFrom(cursor.from())
                    .setEndBucket(Math.min(endOfShard, cursor.bucket() + cursor.buckets()))
                    .setLimit(limit - orders.getOrdersCount());
            ask(search, call::fail, reply -> {
                for (Order order : reply.getOrders().getOrdersList()) {
                    orders.addOrders(order);
                    bytes += order.getSerializedSize();
                }
                ByteString next = reply.getSearchedTo();
                if (hasCoveredAll(search, reply)) {
                    goOn(cursor.wider(next));
                } else {
                    // A step that only had to top the page up says nothing of how wide a whole one is.
                    goOn(search.getLimit() == limit ? cursor.fitted(next) : new SearchCursor(next, cursor.buckets()));
                }
            });
        }

        private void goOn(SearchCursor cursor) {
            boolean enough = orders.getOrdersCount() == limit
                    || bytes >= ENOUGH_BYTES
                    || loop.nanoTime() - beganNanos >= LONG_ENOUGH.toNanos();
            if (enough || cursor.isAtEnd()) {
                call.answerWith(() -> call.respond(
                        OK,
                        Json.HEADERS,
                        json.of(orders.setNextCursor(cursor.text()).build())));
            } else {
                fillFrom(cursor);
            }
        }
    }
}
