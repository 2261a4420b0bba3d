package larkspur.api;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.storefront.OrderSearches;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import tools.jackson.core.JsonGenerator;

/**
 * Fills one page of a list that goes through the shards in the order of their buckets. The cursor begins with a bucket, so it outlasts a
 * split. A shard that doesn't answer is named, and passed over.
 */
final class ShardWalk<T> {
    /** Of thousands of shards most have nothing to list, so a page ends after this long even if it is not full. */
    private static final Duration LONG_ENOUGH = Duration.ofSeconds(1);

    /** What is listed. */
    interface Source<T> {
        Request.Builder request(ByteString from, int limit);

        List<T> entries(Reply reply);

        /** The first place that the reply has not covered. */
        ByteString next(Reply reply);

        void write(JsonGenerator json, T entry);
    }

    private final Loop loop;
    private final Shards shards;
    private final Call call;
    private final String field;
    private final Source<T> source;
    private final int limit;
    private final long beganNanos;
    private final List<T> entries = new ArrayList<>();
    private final List<Integer> unanswered = new ArrayList<>();

    private ShardWalk(Loop loop, Shards shards, Call call, String field, Source<T> source) {
        this.loop = loop;
        this.shards = shards;
        this.call = call;
        this.field = field;
        this.source = source;
        this.limit = call.query().limit();
        this.beganNanos = loop.nanoTime();
    }

    /** Checks the call's {@code limit} and {@code cursor}. The answer has the entries in this field. */
    static <T> Runnable of(Loop loop, Shards shards, Call call, String field, Source<T> source) {
        ShardWalk<T> walk = new ShardWalk<>(loop, shards, call, field, source);
        ByteString from = placeOf(call.query().text("cursor"));
        return () -> walk.fillFrom(from);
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

    private void fillFrom(ByteString from) {
        int shard = shards.map().shardOf(OrderSearches.bucketOf(from));
        shards.ask(
                shard,
                source.request(from, limit - entries.size()),
                Duration.ZERO,
                problem -> {
                    if (problem.isOverload()) {
                        call.fail(problem);
                        return;
                    }
                    unanswered.add(shard);
                    goOn(OrderKeys.startOf(shards.map().rangeOf(shard).end()));
                },
                reply -> {
                    entries.addAll(source.entries(reply));
                    goOn(source.next(reply));
                });
    }

    private void goOn(ByteString next) {
        if (next.equals(OrderKeys.END)) {
            answer("");
        } else if (entries.size() >= limit || loop.nanoTime() - beganNanos >= LONG_ENOUGH.toNanos()) {
            answer(Base64.getUrlEncoder().withoutPadding().encodeToString(next.toByteArray()));
        } else {
            loop.execute(() -> fillFrom(next));
        }
    }

    private void answer(String nextCursor) {
        call.ok(json -> {
            Json.objects(json, field, entries, source::write);
            Json.text(json, "next_cursor", nextCursor);
            Json.numbers(json, "unanswered_shards", unanswered);
        });
    }
}
