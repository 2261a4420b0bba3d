package larkspur.simulators;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.simulators.Keys.Claim;
import larkspur.simulators.SteadyClock.Reading;
import larkspur.simulators.Stockroom.Availability;
import larkspur.transport.Exchange;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * Takes a call of the providers' API through its stages: outage, capacity, key, latency, effect, ledger, answer. A call is
 * decided and written down in one task of the loop, which is what makes closing a key atomic.
 */
final class Desk {
    /** Past either, a call is turned away without a line: it is the simulator that is overloaded, not the provider. */
    private static final int MOST_CALLS_HELD = 300_000;

    private static final long MOST_BYTES_HELD = 256L << 20;
    private static final Duration TOLERATED_DELAY = Duration.ofMillis(20);
    private static final Duration LATE_AT_THE_LATEST = Duration.ofSeconds(30);
    private static final double LONGEST_LATENESS_S = 2;

    private record Call(Request request, Exchange exchange, Reading received, Conditions.Fate fate) {
        boolean suffers(Fault fault) {
            return fate.fault() == fault;
        }
    }

    private final Loop loop;
    private final Alarms alarms;
    private final SteadyClock clock;
    private final RandomGenerator random;
    private final Books books;
    private final Conditions conditions;
    private final Keys keys;
    private final Capacity capacity;
    private final Stockroom stockroom;
    private final Effects effects;

    /** By order, while any rule is in force: a call that waits for its effect has no line yet, and a fault's match must see it all the same. */
    private final Map<String, Contents> undecided = new HashMap<>();

    private int callsHeld;
    private long bytesHeld;

    Desk(
            Loop loop,
            SteadyClock clock,
            RandomGenerator random,
            Books books,
            Conditions conditions,
            Keys keys,
            Capacity capacity,
            Stockroom stockroom) {
        this.stockroom = stockroom;
        this.loop = loop;
        this.alarms = new Alarms(loop);
        this.clock = clock;
        this.random = random;
        this.books = books;
        this.conditions = conditions;
        this.keys = keys;
        this.capacity = capacity;
        this.effects = new Effects(books, keys, conditions, random);
    }

    /** Takes a call that names no order, and so can have no line. */
    void turnAway(BadInput why, Exchange exchange) {
        books.stats().calls++;
        exchange.respond(Answers.invalid(why));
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

    void receive(Request request, Exchange exchange) {
        books.stats().calls++;
        if (callsHeld >= MOST_CALLS_HELD || bytesHeld >= MOST_BYTES_HELD) {
            exchange.respond(Answers.OVERLOADED);
            return;
        }
        callsHeld++;
        bytesHeld += request.bodyBytes();
        boolean collapsed = capacity.isCollapsed();
        Conditions.Fate fate = collapsed
                ? Conditions.Fate.NONE
                : conditions.drawFate(request.operation(), () -> tagsOfOrder(request.contents()));
        Call call = new Call(request, exchange, clock.read(), fate);
        Result rejection = collapsed ? Result.COLLAPSED : rejection(call);
        if (rejection != null) {
            record(call, null, Outcome.of(rejection), call.received, fate.delay());
            return;
        }
        Duration latency = fate.delay().plus(conditions.settings.drawLatency(request.operation(), random));
        switch (request.key() == null ? null : keys.claim(request.key(), request.fingerprint(), call.received.wall())) {
            case null -> start(call, null, latency);
            case Claim claim -> start(call, claim, latency);
            case Keys.Decided(Outcome known) ->
                record(call, null, known, call.received, known.replayed() ? latency : fate.delay());
        }
    }

    /** What stops a call before its key is looked at. */
    private @Nullable Result rejection(Call call) {
        if (call.suffers(Fault.REFUSE)) return Result.REFUSED;
        if (call.suffers(Fault.HANG)) return Result.HUNG;
        if (call.suffers(Fault.RESET)) return Result.RESET;
        if (!capacity.admit()) return Result.THROTTLED;
        return call.request.flaw() == null ? null : Result.INVALID;
    }

    private void start(Call call, @Nullable Claim claim, Duration latency) {
        Contents contents = call.request.contents();
        boolean listed = !conditions.rules.isEmpty() && undecided.putIfAbsent(contents.order(), contents) == null;
        Consumer<Availability> decide = stock -> {
            if (listed) {
                undecided.remove(contents.order());
            }
            Reading now = clock.read();
            record(call, claim, execute(call, claim, stock, now.wall()), now, latency);
        };
        Runnable execute = call.request.operation() == Operation.RESERVE
                ? () -> stockroom.check(contents.units(), decide)
                : () -> decide.accept(Availability.IN_STOCK);
        if (call.suffers(Fault.LATE)) {
            afterCallerGivesUp(call.exchange, execute);
        } else {
            alarms.at(loop.nanoTime() + random.nextLong(latency.toNanos() + 1), execute);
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

    private Outcome execute(Call call, @Nullable Claim claim, Availability stock, Instant now) {
        String key = call.request.key();
        Instant deadline = call.request.executeBefore();
        if (key != null && deadline != null && !now.isBefore(deadline)) {
            keys.put(key, keys.get(key).toBuilder().setBlocked(true));
        }
        if (claim != null && claim.isBlocked()) {
            return Outcome.of(Result.BLOCKED);
        }
        if (stock == Availability.UNKNOWN) {
            return Outcome.of(Result.REFUSED);
        }
        Outcome outcome = call.fate.executes()
                ? effects.execute(call.request, stock == Availability.IN_STOCK, now)
                : Outcome.of(Result.ERROR);
        if (claim != null) {
            claim.save(heard(call, outcome), outcome.made(), call.received.wall());
        }
        return outcome;
    }

    /** A saved error hides what a call newly came to. It can't take back what its key had already decided. */
    private static Outcome heard(Call call, Outcome outcome) {
        boolean fresh = !outcome.replayed() && (outcome.result().isVerdict() || outcome.result() == Result.LOOKED_UP);
        return fresh && call.suffers(Fault.SAVED_ERROR) ? Outcome.of(Result.ERROR) : outcome;
    }

    /** Writes the call's line, and answers once that is safe and the latency has passed. */
    private void record(Call call, @Nullable Claim claim, Outcome outcome, Reading decided, Duration latency) {
        Request request = call.request;
        HttpResponse answer = answer(call, claim, heard(call, outcome));
        Instant now = decided.wall();
        Instant due = call.received.wall().plus(latency);
        Instant answerAt = due.isAfter(now) ? due : now;
        books.append(new LedgerLine(
                LedgerLine.VERSION,
                books.nextSeq(),
                request.contents().order(),
                request.key(),
                request.operation(),
                outcome.executed(),
                outcome.result(),
                outcome.expiresAt(),
                outcome.trackingNumber(),
                outcome.undone().isEmpty() ? null : outcome.undone(),
                outcome.replayed(),
                call.fate.fault(),
                answer == null ? null : answer.status(),
                call.received.wall(),
                now,
                answer == null ? null : answerAt,
                request.contents(),
                call.received.stepMicros(),
                decided.stepMicros()));
        long answerNanos = loop.nanoTime() + Duration.between(now, answerAt).toNanos();
        books.afterWritten(() -> alarms.at(answerNanos, () -> finish(call, claim, answer, answerNanos)));
    }

    private @Nullable HttpResponse answer(Call call, @Nullable Claim claim, Outcome heard) {
        if (heard.result().status == null || call.suffers(Fault.LOSE_REPLY) || call.suffers(Fault.LATE)) return null;
        if (call.suffers(Fault.GARBAGE)) return Answers.GARBAGE;
        if (heard.result().isRefusal()) {
            String key = call.request.key();
            return Answers.refusal(
                    heard.result(), call.request.flaw(), key != null && keys.isUnused(key, claim) ? key : null);
        }
        if (heard.result() == Result.LOOKED_UP)
            return Answers.verdicts(books.linesOf(call.request.contents().order()));
        return Answers.of(heard);
    }

    private void finish(Call call, @Nullable Claim claim, @Nullable HttpResponse answer, long dueNanos) {
        callsHeld--;
        bytesHeld -= call.request.bodyBytes();
        if (claim != null) {
            claim.letGo();
        }
        if (answer != null) {
            if (loop.nanoTime() - dueNanos > TOLERATED_DELAY.toNanos()) {
                books.stats().lateAnswers++;
            }
            call.exchange.respond(answer);
        } else if (call.suffers(Fault.RESET)) {
            call.exchange.closeConnection();
        }
    }

    private List<String> tagsOfOrder(Contents contents) {
        List<String> tags = contents.tags();
        if (tags.isEmpty()) {
            books.linesOf(contents.order())
                    .forEach(line -> tags.addAll(line.contents().tags()));
            tags.addAll(undecided.getOrDefault(contents.order(), contents).tags());
        }
        return tags;
    }
}
