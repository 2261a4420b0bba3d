package larkspur.simulators;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.transport.Exchange;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * Takes a call of the providers' API through its stages: outage, capacity, key, latency, effect, ledger, answer. A call is
 * decided and written down in one task of the loop, which is what makes closing a key atomic.
 */
final class Desk {
    /** Past either, a call is turned away without a line: it is the simulator that is overloaded, not the provider. */
    private static final int MOST_CALLS_HELD = 500_000;

    private static final long MOST_BYTES_HELD = 256L << 20;
    private static final Duration LATE_AT_THE_LATEST = Duration.ofSeconds(30);
    private static final double LONGEST_LATENESS_S = 2;

    private final Loop loop;
    private final InstantSource clock;
    private final RandomGenerator random;
    private final Books books;
    private final Conditions conditions;
    private final Keys keys;
    private final Capacity capacity;
    private final Effects effects;

    /** By order: a call that waits for its effect has no line yet, and a fault's match must see it all the same. */
    private final Map<String, Call> undecided = new HashMap<>();

    private int callsHeld;
    private long bytesHeld;

    Desk(
            Loop loop,
            InstantSource clock,
            RandomGenerator random,
            Books books,
            Conditions conditions,
            Keys keys,
            Capacity capacity) {
        this.loop = loop;
        this.clock = clock;
        this.random = random;
        this.books = books;
        this.conditions = conditions;
        this.keys = keys;
        this.capacity = capacity;
        this.effects = new Effects(books, keys, conditions, random);
    }

    void probe(Operation operation, Exchange exchange) {
        books.stats().calls++;
        Fault fault = capacity.isCollapsed()
                ? Fault.REFUSE
                : conditions.drawFate(operation, List::of).fault();
        switch (fault) {
            case null -> exchange.respond(Answers.READY);
            case SLOW -> exchange.respond(Answers.READY);
            case REFUSE -> exchange.respond(Answers.of(Outcome.of(Result.REFUSED)));
            case SAVED_ERROR, GARBAGE -> exchange.respond(Answers.of(Outcome.of(Result.ERROR)));
            case RESET -> exchange.closeConnection();
            case HANG, LOSE_REPLY, LATE -> {}
        }
    }

    void receive(Operation operation, Exchange exchange) {
        books.stats().calls++;
        if (callsHeld >= MOST_CALLS_HELD || bytesHeld >= MOST_BYTES_HELD) {
            exchange.respond(Answers.problem(503, "overloaded", "the simulator holds too many calls"));
            return;
        }
        Contents contents = Contents.parse(exchange.request().body());
        boolean collapsed = capacity.isCollapsed();
        Conditions.Fate fate =
                collapsed ? Conditions.Fate.NONE : conditions.drawFate(operation, () -> tagsOfOrder(contents));
        String key = operation == Operation.LOOKUP
                ? null
                : unquote(exchange.request().headers().get("idempotency-key"));
        Call call = new Call(exchange, operation, key, contents, now(), fate);
        callsHeld++;
        bytesHeld += exchange.request().body().length;

        Instant due = call.receivedAt().plus(fate.delay());
        Result rejection = collapsed ? Result.COLLAPSED : rejection(call);
        if (rejection != null) {
            record(call, Outcome.of(rejection), call.receivedAt(), due, false);
            return;
        }
        Duration latency = conditions.settings.drawLatency(operation, random);
        Outcome known = key == null ? null : keys.begin(key, call);
        if (known == null) {
            start(call, fate.delay().plus(latency));
        } else {
            record(call, known, call.receivedAt(), known.replayed() ? due.plus(latency) : due, false);
        }
    }

    /** What stops a call before its key is looked at. */
    private @Nullable Result rejection(Call call) {
        Fault fault = call.fate().fault();
        if (fault == Fault.REFUSE) return Result.REFUSED;
        if (fault == Fault.HANG) return Result.HUNG;
        if (fault == Fault.RESET) return Result.RESET;
        if (!capacity.admit()) return Result.THROTTLED;
        return call.flaw() == null ? null : Result.INVALID;
    }

    private void start(Call call, Duration latency) {
        Instant due = call.receivedAt().plus(latency);
        if (latency.isZero() && call.fate().fault() != Fault.LATE) {
            execute(call, due);
            return;
        }
        undecided.putIfAbsent(call.contents().order(), call);
        Runnable execute = () -> {
            undecided.remove(call.contents().order(), call);
            execute(call, due);
        };
        if (call.fate().fault() == Fault.LATE) {
            afterCallerGivesUp(call.exchange(), execute);
        } else {
            loop.schedule(Duration.ofNanos(random.nextLong(latency.toNanos())), execute);
        }
    }

    private void afterCallerGivesUp(Exchange exchange, Runnable task) {
        long deadlineNanos = loop.nanoTime() + LATE_AT_THE_LATEST.toNanos();
        Loop.Timer patience = loop.schedule(LATE_AT_THE_LATEST, task);
        exchange.onAbandoned(() -> {
            if (loop.nanoTime() - deadlineNanos < 0) {
                patience.cancel();
                loop.schedule(Micros.seconds(random.nextDouble(LONGEST_LATENESS_S)), task);
            }
        });
    }

    private void execute(Call call, Instant due) {
        Instant now = now();
        String key = call.key();
        if (key != null && keys.get(key).getBlocked()) {
            record(call, Outcome.of(Result.BLOCKED), now, due, true);
            return;
        }
        Outcome outcome = call.fate().executes() ? effects.execute(call, now) : Outcome.of(Result.ERROR);
        if (key != null) {
            keys.save(key, heard(call, outcome), call.receivedAt());
        }
        record(call, outcome, now, due, true);
    }

    /** A saved error hides what a call newly came to. It can't take back what its key had already decided. */
    private static Outcome heard(Call call, Outcome outcome) {
        boolean fresh = !outcome.replayed() && (outcome.result().isVerdict() || outcome.result() == Result.LOOKED_UP);
        return fresh && call.fate().fault() == Fault.SAVED_ERROR ? Outcome.of(Result.ERROR) : outcome;
    }

    private void record(Call call, Outcome outcome, Instant now, Instant due, boolean hasKey) {
        HttpResponse answer = answer(call, heard(call, outcome));
        Instant answerAt = due.isAfter(now) ? due : now;
        books.append(new LedgerLine(
                LedgerLine.VERSION,
                books.nextSeq(),
                call.contents().order(),
                call.key(),
                call.operation(),
                outcome.executed(),
                outcome.result(),
                outcome.expiresAt(),
                outcome.trackingNumber(),
                outcome.undone(),
                outcome.replayed(),
                call.fate().fault(),
                answer == null ? null : answer.status(),
                call.receivedAt(),
                now,
                answer == null ? null : answerAt,
                call.contents()));
        Runnable finish = () -> finish(call, answer, hasKey);
        long answerNanos = loop.nanoTime() + Duration.between(now, answerAt).toNanos();
        books.afterWritten(() -> {
            long waitNanos = answerNanos - loop.nanoTime();
            if (waitNanos > 0) {
                loop.schedule(Duration.ofNanos(waitNanos), finish);
            } else {
                finish.run();
            }
        });
    }

    private @Nullable HttpResponse answer(Call call, Outcome heard) {
        Fault fault = call.fate().fault();
        if (heard.result().status == null || fault == Fault.LOSE_REPLY || fault == Fault.LATE) return null;
        if (fault == Fault.GARBAGE) return Answers.GARBAGE;
        if (heard.result() == Result.INVALID) return Answers.invalid(Objects.requireNonNull(call.flaw()));
        if (heard.result() == Result.LOOKED_UP)
            return Answers.verdicts(books.linesOf(call.contents().order()));
        return Answers.of(heard);
    }

    private void finish(Call call, @Nullable HttpResponse answer, boolean hasKey) {
        callsHeld--;
        bytesHeld -= call.exchange().request().body().length;
        if (hasKey && call.key() != null) {
            keys.end(call.key());
        }
        if (answer != null) {
            call.exchange().respond(answer);
        } else if (call.fate().fault() == Fault.RESET) {
            call.exchange().closeConnection();
        }
    }

    private List<String> tagsOfOrder(Contents contents) {
        List<String> tags = contents.tags();
        if (tags.isEmpty()) {
            books.linesOf(contents.order())
                    .forEach(line -> tags.addAll(line.contents().tags()));
            Call waiting = undecided.get(contents.order());
            if (waiting != null) {
                tags.addAll(waiting.contents().tags());
            }
        }
        return tags;
    }

    private Instant now() {
        return clock.instant().truncatedTo(ChronoUnit.MICROS);
    }

    private static @Nullable String unquote(@Nullable String key) {
        boolean quoted = key != null && key.length() > 1 && key.startsWith("\"") && key.endsWith("\"");
        return key != null && quoted ? key.substring(1, key.length() - 1) : key;
    }
}
