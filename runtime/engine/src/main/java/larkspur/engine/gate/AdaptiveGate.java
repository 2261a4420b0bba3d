package larkspur.engine.gate;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A gate that learns from how its own calls end. A call needs an operation that is not {@linkplain OutageDetector silent} (or else one of
 * the {@link Probes}), a place in the {@link RetryShare} if it keeps failing, room in the {@link CongestionWindow}, and its {@link Turns turn} at its operation's {@link
 * Pace}. Some orders' trouble must not pass for the provider's: the {@link HealthCheck} tells the two apart for failures, and {@link
 * Throttling} for 429s. Where the calls in trouble have a {@link Likeness}, limits fall on that kind of call and spare the others.
 */
public final class AdaptiveGate implements Gate {
    static final int MAX_IN_FLIGHT = 30_000;

    /** So many calls that are unlike all the failed ones may be in flight to an operation that is silent. */
    private static final int MOST_SCOUTS = 4;

    private static final Endpoint UNKNOWN = new Endpoint() {
        @Override
        public void checkHealth(String operation, Consumer<Boolean> callback) {}

        @Override
        public int concurrency() {
            return MAX_IN_FLIGHT;
        }

        @Override
        public Duration callTimeout() {
            return Duration.ofSeconds(10);
        }
    };

    private static final long DOWN_AFTER_NANOS = DOWN_AFTER.toNanos();

    /** After a shorter silence the old rate is still the best guess, and a slow start would waste a flapping provider. */
    private static final long RESTART_AFTER_NANOS = 10_000_000_000L;

    /** A shorter silence may be a false alarm. */
    private static final long SHORTEST_COLLAPSE_NANOS = 1_500_000_000L;

    /** Reading takes four ticks. Callers ask once in each, and a tick may be a little late. */
    private static final int ROUNDS_TO_READ = 3;

    /** An order has about one urgent call for each other one, so only a batch of them has to wait for the others. */
    private static final int URGENT_CALLS_PER_OTHER = 3;

    private final LongSupplier clock;
    private final Probes probes;
    private final Rate shared;
    private final List<Pace> paces = new ArrayList<>();
    private final Turns turns = new Turns();
    private final Turns urgentTurns = new Turns();
    private final Turns priorities = new Turns();
    private final Turns.Taker allUrgent = priorities.newTaker();
    private final Turns.Taker allOthers = priorities.newTaker(URGENT_CALLS_PER_OTHER);
    private final Map<String, Operation> operations = new LinkedHashMap<>();
    private final RecentCalls recent = new RecentCalls();
    private final Endpoint endpoint;
    private final LongSupplier readingNanos;
    private final Room room;
    private long answeredAt;

    /** For a provider that answers no health check, and takes any number of calls at once. */
    public AdaptiveGate(LongSupplier nanoTime, RandomGenerator random, IntSupplier nodes) {
        this(nanoTime, random, nodes, UNKNOWN);
    }

    /** For a node that reads each answer as it comes. */
    public AdaptiveGate(LongSupplier nanoTime, RandomGenerator random, IntSupplier nodes, Endpoint endpoint) {
        this(nanoTime, random, nodes, endpoint, () -> 0);
    }

    /**
     * @param nodes about how many call the provider, each through a gate of its own
     * @param readingNanos how long this node takes, while it runs, to settle the answers that have reached it
     */
    public AdaptiveGate(
            LongSupplier nanoTime,
            RandomGenerator random,
            IntSupplier nodes,
            Endpoint endpoint,
            LongSupplier readingNanos) {
        this.readingNanos = readingNanos;
        this.endpoint = endpoint;
        this.room = new Room(() -> Math.min(MAX_IN_FLIGHT, endpoint.concurrency()));
        // Counting from zero lets the parts compare times directly, wherever the clock starts.
        long origin = nanoTime.getAsLong();
        this.clock = () -> nanoTime.getAsLong() - origin;
        this.shared = new Rate(nodes, () -> readingNanos.getAsLong() / ROUNDS_TO_READ);
        this.probes = new Probes(random);
    }

    @Override
    public Circuit circuit(String operation) {
        return operations.computeIfAbsent(operation, Operation::new);
    }

    @Override
    public Status status() {
        var down = operations.entrySet().stream()
                .filter(entry -> entry.getValue().isDown())
                .map(Map.Entry::getKey)
                .toList();
        long now = clock.getAsLong();
        return new Status(down, shared.limit(now), room.inFlight(), recent.calls(now), recent.failures(now));
    }

    private final class Operation implements Circuit {
        private final HealthCheck health;
        private final OutageDetector silence;
        private final Throttling throttling = new Throttling();
        private final FailingKind failingKind = new FailingKind();
        private final ThrottledKind throttledKind = new ThrottledKind();
        private final Pace pace = new Pace(shared, paces);
        private final CongestionWindow window = new CongestionWindow(endpoint::callTimeout);
        private final Room.Holder holder = new Room.Holder();
        private final RetryShare otherRetries = new RetryShare();
        private final RetryShare failingKindsRetries = new RetryShare();
        private final Probes.Prober prober = probes.newProber();
        private final Turns.Taker taker = turns.newTaker();

        /** Otherwise a few orders that keep being throttled would take the whole of a scarce rate. */
        private final Turns.Taker secondTaker = turns.newTaker();

        private final Turns.Taker readTaker = turns.newTaker();
        private final Turns.Taker urgentTaker = urgentTurns.newTaker();

        /** Retries and probes that have failed since one was answered. */
        private int failedInARow;

        private long lastFailedSentAt;
        private long verdictAt = Long.MIN_VALUE;
        private long heardAt;
        private long firstAttempts;
        private int scouts;

        Operation(String name) {
            paces.add(pace);
            this.health = new HealthCheck(then -> endpoint.checkHealth(name, then), clock, this::passedCheck);
            this.silence = new OutageDetector(health::vouches, probes::hurry, readingNanos);
        }

        @Override
        public @Nullable Permit tryAcquire(Lane lane, int throttles, Traits traits) {
            long now = clock.getAsLong();
            if (!room.admits(holder, lane, traits, now)) {
                return null;
            }
            boolean probe = silence.holds(lane, now);
            boolean scout = probe && scouts < MOST_SCOUTS && failingKind.spares(traits, now);
            if (!(probe ? scout || tryProbe(lane, now) : admits(lane, traits, now))) {
                return null;
            }
            return new Call(lane, throttles, traits, probe, scout, now);
        }

        @Override
        public boolean suspects(Traits traits) {
            long now = clock.getAsLong();
            return failingKind.includes(traits, now)
                    || throttledKind.includes(traits, now)
                    || room.isFilledBy(traits, now);
        }

        /** Only a real call can show that an order's last try would have been hopeless, so a check goes beside a hastened probe. */
        private boolean tryProbe(Lane lane, long now) {
            boolean hastened = prober.isHastened();
            boolean mayCheck = silence.canBeExcused() && silence.holds(Lane.FIRST, now);
            if (!prober.tryProbe(lane, now)) {
                return false;
            }
            boolean checked = mayCheck && health.takesProbe(now);
            return hastened || !checked;
        }

        private void passedCheck(long now) {
            if (silence.canBeExcused() && silence.holds(Lane.FIRST, now)) {
                probes.hurry(now);
                reopen(silence.excuse(now), now);
            }
        }

        private void reopen(long silentNanos, long now) {
            boolean restarts = silentNanos > 0 && needsSlowStart(silentNanos, now);
            heardAt = now;
            if (!restarts) {
                return;
            }
            if (shared.restartsSparse()) {
                // With a call or two a second, operations that each had to meet a 429 would overrun the provider
                // meanwhile.
                operations.values().forEach(operation -> operation.pace.join(now));
            }
            pace.rate(now).restart(now);
            window.restart(now);
        }

        private boolean needsSlowStart(long silentNanos, long now) {
            // A node with a call or two a second notices an outage only after many seconds.
            long awayNanos = shared.restartsSparse() ? now - heardAt : silentNanos;
            // A provider that was full just before it fell silent may have collapsed, and the rate has climbed since
            // its last 429.
            boolean wasFull = shared.hasMetALimitAfter(now - silentNanos - RESTART_AFTER_NANOS);
            return awayNanos >= RESTART_AFTER_NANOS || (wasFull && silentNanos >= SHORTEST_COLLAPSE_NANOS);
        }

        private boolean admits(Lane lane, Traits traits, long now) {
            Rate kindsRate = throttledKind.rateOf(traits, now);
            if (!window.hasRoom() || (kindsRate != null && !kindsRate.allows(now))) {
                return false;
            }
            return switch (lane) {
                case URGENT -> takesTurn(urgentTaker, now);
                case FIRST, REPLAY -> takesTurn(taker, now);
                case READ -> takesTurn(readTaker, now);
                case SECOND -> takesTurn(secondTaker, now);
                case RETRY -> retriesOf(traits, now).allows(now) && takesTurn(taker, now);
            };
        }

        private RetryShare retriesOf(Traits traits, long now) {
            return failingKind.includes(traits, now) ? failingKindsRetries : otherRetries;
        }

        private boolean takesTurn(Turns.Taker whose, long now) {
            Rate rate = pace.rate(now);
            boolean urgent = whose == urgentTaker;
            if (!pace.isShared()) {
                return urgent ? rate.allowsUrgent(now) : rate.allows(now);
            }
            Turns.Taker priority = urgent ? allUrgent : allOthers;
            boolean granted = priority.hasTurn(URGENT_CALLS_PER_OTHER * rate.burst(), now)
                    && whose.hasTurn(rate.burst(), now)
                    && (urgent ? rate.allowsUrgent(now) : rate.allows(now));
            if (granted) {
                priority.take();
                whose.take();
            } else {
                priority.await(now);
                whose.await(now);
            }
            return granted;
        }

        /** Under 429s the oldest keep every other turn, since the provider may only be full. */
        @Override
        public boolean wantsNewest() {
            return isDown() || (firstAttempts % 2 == 0 && throttling.isUnexplained(clock.getAsLong()));
        }

        @Override
        public boolean singlesOut(int throttles) {
            return Throttling.isHopeless(throttles) && throttling.isSelective(clock.getAsLong());
        }

        @Override
        public boolean isDown() {
            return silence.lengthNanos(clock.getAsLong()) >= DOWN_AFTER_NANOS;
        }

        @Override
        public Duration heldFor() {
            return Duration.ofNanos(silence.lengthNanos(clock.getAsLong()));
        }

        @Override
        public boolean wasAnsweredWithin(Duration time) {
            return verdictAt >= clock.getAsLong() - time.toNanos();
        }

        @Override
        public void hastenProbe() {
            prober.hasten();
        }

        @Override
        public Optional<Duration> lastFoundHopeless() {
            return failedInARow >= (isDown() ? 1 : OutageDetector.RUN)
                    ? Optional.of(Duration.ofNanos(clock.getAsLong() - lastFailedSentAt))
                    : Optional.empty();
        }

        private final class Call implements Permit, Traits {
            private final Lane lane;
            private final int throttles;
            private final Traits traits;
            private final boolean probe;
            private final boolean scout;
            private final boolean listed;
            private final RetryShare retries;
            private final @Nullable Rate kindsRate;

            private final long slot;
            private final long number;
            private int requests = 1;
            private boolean finished;
            private boolean throttledAsLookUp;
            private OutageDetector.@Nullable Watch watch;
            private boolean sample;
            private long sentAt;

            Call(Lane lane, int throttles, Traits traits, boolean probe, boolean scout, long now) {
                this.lane = lane;
                this.throttles = throttles;
                this.traits = traits;
                this.probe = probe;
                this.scout = scout;
                this.listed = room.take(holder, lane, this);
                this.slot = pace.rate(now).spend(now);
                this.retries = retriesOf(traits, now);
                this.kindsRate = throttledKind.rateOf(traits, now);
                this.number = window.take();
                firstAttempts += lane.isFirstAttempt() ? 1 : 0;
                scouts += scout ? 1 : 0;
                if (kindsRate != null) {
                    kindsRate.spend(now);
                }
                if (lane == Lane.RETRY) {
                    retries.spend();
                }
            }

            @Override
            public int[] hashes() {
                return traits.hashes();
            }

            @Override
            public long prefetch() {
                return slot + sentAt;
            }

            @Override
            public void sent() {
                var _ = watch();
            }

            /** The watch begins with the first request. */
            private OutageDetector.Watch watch() {
                if (watch == null) {
                    sentAt = clock.getAsLong();
                    sample = silence.takesSample(sentAt);
                    watch = silence.watch(lane, sentAt);
                }
                return watch;
            }

            @Override
            public void lookUpWasThrottled() {
                throttledAsLookUp = true;
            }

            @Override
            public void countLookup() {
                requests++;
                pace.rate(clock.getAsLong()).spendAgain(slot);
                if (kindsRate != null) {
                    kindsRate.spendAgain(slot);
                }
            }

            @Override
            public void finish(Result reported) {
                if (finished) {
                    throw new IllegalStateException("A permit was finished twice");
                }
                finished = true;
                room.free(holder, lane, this, listed);
                scouts -= scout ? 1 : 0;
                long now = clock.getAsLong();
                window.free();
                if (watch != null && (reported == Result.ANSWERED || reported == Result.LOOKED_UP)) {
                    window.answered(number, now - sentAt, now);
                    silence.allowFor(window.longestWaitNanos());
                }
                if (reported == Result.THROTTLED) {
                    // A look-up names no card or item, so its 429 is no sign that the order is singled out.
                    throttling.throttled(throttledAsLookUp ? 0 : throttles, now);
                }
                Result result = reported == Result.THROTTLED && singlesOut(throttles + 1) ? Result.FAILED : reported;
                retries.settle(lane, result);
                if (result == Result.ANSWERED) {
                    (retries == otherRetries ? failingKindsRetries : otherRetries).settle(lane, result);
                }

                if ((probe || lane == Lane.RETRY) && result != Result.UNUSED && result != Result.LOOKED_UP) {
                    failedInARow = result == Result.FAILED ? failedInARow + 1 : 0;
                    lastFailedSentAt = result == Result.FAILED ? Math.max(lastFailedSentAt, sentAt) : lastFailedSentAt;
                }
                recent.record(result, now);
                switch (result) {
                    case ANSWERED -> {
                        answeredAt = now;
                        verdictAt = now;
                        pace.answered(now);
                        throttling.answered(throttles, sentAt, now);
                        failingKind.answered(traits, now);
                        throttledKind.answered(traits, now);
                        heard(now);
                    }
                    case THROTTLED -> {
                        slowDown(now);
                        // A provider that others have already filled is back. Otherwise a 429 says nothing of the
                        // operation, which may be down behind the provider's limiter.
                        if (probe) {
                            heard(now);
                        } else {
                            watch().ignore();
                        }
                    }
                    case LOOKED_UP -> silence.unsent(watch());
                    case UNUSED -> {
                        pace.rate(now).refund(slot, requests);
                        if (kindsRate != null) {
                            kindsRate.refund(slot, requests);
                        }
                        silence.unsent(watch());
                    }
                    case FAILED -> {
                        silence.failed();
                        if (traits.hashes().length > 0) {
                            failingKind.failed(traits, now);
                        }
                    }
                }
            }

            private void slowDown(long now) {
                Rate kinds = throttledKind.throttled(traits, pace.rate(now), now);
                if (!isThrottledByItself(now)) {
                    Rate exceeded = kinds == null ? pace.throttled(now) : kinds;
                    if (exceeded != null) {
                        exceeded.throttled(slot, requests, throttling.isUndecided(now), now);
                    }
                    if (kinds != null) {
                        pace.rate(now).refund(slot, requests);
                    }
                }
            }

            /** An operation with few calls has no others to compare with, so any answer of the provider's will do in the end. */
            private boolean isThrottledByItself(long now) {
                return throttling.isSelective(now)
                        || throttling.wasFoundHopeless(throttles)
                        || (Throttling.isHopeless(throttles) && Throttling.isServing(answeredAt, now));
            }

            private void heard(long now) {
                if (probe) {
                    probes.hurry(now);
                }
                reopen(silence.answered(watch(), sentAt, sample, probe, now), now);
            }
        }
    }
}
