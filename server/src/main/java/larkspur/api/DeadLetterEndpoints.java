package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import larkspur.intake.v1.DeadLetter;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.DeadLetterPage;
import larkspur.intake.v1.ListDeadLetters;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.ReadOrder;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Lists, counts and shows the whole cluster's dead letters. */
final class DeadLetterEndpoints {
    /** A customer's id may hold it too, but no service's name or order's id does. */
    private static final String ID_SEPARATOR = "~";

    private static final Pattern ID = Pattern.compile("([^~]*+)~(.*)~([^~]*+)");

    private final Loop loop;
    private final Shards shards;
    private final OrderJson orders = new OrderJson();

    DeadLetterEndpoints(Loop loop, Shards shards) {
        this.loop = loop;
        this.shards = shards;
    }

    Runnable list(Call call) {
        Page page = new Page(call, Filters.read(call.query()), call.query().limit());
        LetterCursor start = LetterCursor.parse(call.query().text("cursor"), shards.map());
        return () -> page.fillFrom(start);
    }

    Runnable causes(Call call) {
        DeadLetterFilter filter = Filters.read(call.query());
        return () -> CauseCounts.gather(shards, filter, counts -> {
            if (counts.byShard().isEmpty()) {
                call.fail(counts.incomplete());
                return;
            }
            counts.answer(call, json -> {
                json.writeNumberProperty("total", counts.total());
                Json.numbers(json, "unanswered_shards", counts.heard().unanswered());
            });
        });
    }

    Runnable read(Call call) {
        Matcher id = ID.matcher(call.id());
        if (!id.matches() || !Filters.SERVICES.contains(id.group(1)) || !Customers.isId(id.group(2))) {
            throw Problem.notFound("That is not a dead letter's id, which has the form service~customer~order.");
        }
        OrderName name = OrderName.newBuilder()
                .setCustomer(id.group(2))
                .setId(id.group(3))
                .build();
        ListDeadLetters.Builder one = ListDeadLetters.newBuilder()
                .setFilter(DeadLetterFilter.newBuilder().setService(id.group(1)))
                .setOrder(name)
                .setLimit(1);
        int shard = shards.of(name.getCustomer());
        return () ->
                shards.ask(shard, Request.newBuilder().setReadDeadLetters(one), Duration.ZERO, call::fail, reply -> {
                    if (reply.getDeadLetters().getDeadLettersCount() == 0) {
                        call.fail(Problem.notFound(
                                "There is no such dead letter. It may have been replayed or cancelled."));
                    } else {
                        answerWithOrder(call, shard, reply.getDeadLetters().getDeadLetters(0));
                    }
                });
    }

    private void answerWithOrder(Call call, int shard, DeadLetter letter) {
        Request.Builder read =
                Request.newBuilder().setRead(ReadOrder.newBuilder().setOrder(letter.getOrder()));
        shards.ask(
                shard,
                read,
                Duration.ZERO,
                call::fail,
                reply -> call.ok(json -> {
                    Json.object(json, "dead_letter", letter, DeadLetterEndpoints::write);
                    json.writeName("order")
                            .writeRawValue(
                                    new String(orders.of(reply.getOrder()).toByteArray(), UTF_8).strip());
                }));
    }

    private static void write(JsonGenerator json, DeadLetter letter) {
        OrderName order = letter.getOrder();
        json.writeStringProperty(
                        "id", String.join(ID_SEPARATOR, letter.getService(), order.getCustomer(), order.getId()))
                .writeStringProperty("service", letter.getService())
                .writeStringProperty("customer", order.getCustomer())
                .writeStringProperty("order", order.getId());
        Json.reason(json, letter.getReason());
        Json.text(json, "error", letter.getError());
        Json.time(json, "parked_at", letter.getParkedAt());
        if (letter.hasNumber()) {
            json.writeNumberProperty("number", letter.getNumber());
        }
    }

    /** What a shard said when asked whether it has any letter. */
    private sealed interface Glance {
        record Nothing() implements Glance {}

        record Something() implements Glance {}

        record Failed(Problem problem) implements Glance {}
    }

    /**
     * Takes letters from one shard after another. Once full it looks for one more, so that no cursor leads to an empty page.
     * Of thousands of shards most have none, so it glances ahead at several at once. It passes over a shard that does not answer, and names it.
     */
    private final class Page {
        private final Call call;
        private final DeadLetterFilter filter;
        private final int limit;
        private final List<DeadLetter> letters = new ArrayList<>();
        private final Map<Integer, Glance> glances = new HashMap<>();
        private final List<Integer> unanswered = new ArrayList<>();
        private final Set<Integer> glancedAt = new HashSet<>();
        private @Nullable LetterCursor awaited;

        Page(Call call, DeadLetterFilter filter, int limit) {
            this.call = call;
            this.filter = filter;
            this.limit = limit;
        }

        void fillFrom(LetterCursor at) {
            read(at, Math.max(1, limit - letters.size()), problem -> failed(at, problem), part -> take(at, part));
        }

        private void read(LetterCursor at, int most, Consumer<Problem> failed, Consumer<DeadLetterPage> then) {
            ListDeadLetters.Builder request = ListDeadLetters.newBuilder()
                    .setFilter(filter)
                    .setLimit(most)
                    .setCursor(at.inShard());
            shards.ask(
                    at.shard(),
                    Request.newBuilder().setReadDeadLetters(request),
                    Duration.ZERO,
                    failed,
                    reply -> then.accept(reply.getDeadLetters()));
        }

        /** Goes on in the first shard from this one that may have letters. */
        private void seek(Optional<LetterCursor> from) {
            for (Optional<LetterCursor> next = from;
                    next.isPresent();
                    next = next.get().nextShard(shards.map())) {
                LetterCursor at = next.get();
                glanceFrom(next);
                switch (glances.remove(at.shard())) {
                    case Glance.Nothing _ -> {
                        continue;
                    }
                    case Glance.Something _ -> fillFrom(at);
                    case Glance.Failed(Problem problem) -> failed(at, problem);
                    case null -> awaited = at;
                }
                return;
            }
            answer("");
        }

        private void glanceFrom(Optional<LetterCursor> first) {
            Stream.iterate(first, Optional::isPresent, at -> at.flatMap(each -> each.nextShard(shards.map())))
                    .limit(Round.AT_ONCE)
                    .flatMap(Optional::stream)
                    .filter(at -> glancedAt.add(at.shard()))
                    .forEach(at -> read(
                            at,
                            1,
                            problem -> glanced(at.shard(), new Glance.Failed(problem)),
                            part -> glanced(
                                    at.shard(),
                                    part.getDeadLettersCount() == 0
                                                    && part.getNextCursor().isEmpty()
                                            ? new Glance.Nothing()
                                            : new Glance.Something())));
        }

        private void glanced(int shard, Glance glance) {
            glances.put(shard, glance);
            LetterCursor at = awaited;
            if (at != null && at.shard() == shard) {
                awaited = null;
                seek(Optional.of(at));
            }
        }

        private void take(LetterCursor at, DeadLetterPage part) {
            if (isFull() && part.getDeadLettersCount() > 0) {
                answer(at.text(shards.map()));
                return;
            }
            letters.addAll(part.getDeadLettersList());
            if (!part.getNextCursor().isEmpty()) {
                answer(at.movedTo(part.getNextCursor(), shards.map()).text(shards.map()));
            } else {
                loop.execute(() -> seek(at.nextShard(shards.map())));
            }
        }

        private void failed(LetterCursor at, Problem problem) {
            if (isFull()) {
                answer(at.text(shards.map()));
            } else if (!problem.isUnavailable() || unanswered.size() + 1 == shards.count()) {
                call.fail(problem);
            } else {
                unanswered.add(at.shard());
                loop.execute(() -> seek(at.nextShard(shards.map())));
            }
        }

        private boolean isFull() {
            return letters.size() >= limit;
        }

        private void answer(String nextCursor) {
            call.ok(json -> {
                Json.objects(json, "dead_letters", letters, DeadLetterEndpoints::write);
                Json.text(json, "next_cursor", nextCursor);
                Json.numbers(json, "unanswered_shards", unanswered);
            });
        }
    }
}
