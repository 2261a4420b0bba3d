package larkspur.saga.gate;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A gate that learns from how its own calls end. A call needs an operation that is not {@linkplain Silence silent} (or else one of
 * the {@link Probes}), a place in the {@link RetryShare} if it keeps failing, and its {@link Turns turn} at the provider's {@link
 * Rate}. Some orders' trouble must not pass for the provider's: the {@link HealthCheck} tells the two apart for failures, and {@link
 * Throttling} for 429s.
 */
public final class AdaptiveGate implements Gate {
    static final int MAX_IN_FLIGHT = 30_000;

    /** Leaves room for undos and captures when forward calls hang. */
    private static final double PART_UNLESS_URGENT = 0.9;

    /** Leaves room for healthy orders when the calls of those that have had trouble hang. */
    private static final double PART_FOR_TROUBLED = 0.4;

    private static final Endpoint UNKNOWN = new Endpoint() {
        @Override
        public void checkHealth(String operation, Consumer<Boolean> callback) {}

        @Override
        public int concurrency() {
            return MAX_IN_FLIGHT;
        }
    };

    /** Calls are held at the first suspicion, which is cheap. Customers are told only once it has lasted. */
    private static final long DOWN_AFTER_NANOS = 3_000_000_000L;

    /** After a shorter silence the old rate is still the best guess, and a slow start would waste a flapping provider. */
    private static final long RESTART_AFTER_NANOS = 10_000_000_000L;

    private final LongSupplier clock;
    private final Probes probes;
    private final Rate rate;
    private final Turns turns = new Turns();
    private final Map<String, Operation> operations = new LinkedHashMap<>();
    private final RecentCalls recent = new RecentCalls();
    private final Endpoint endpoint;
    private int inFlight;
    private int troubledInFlight;
    private long answeredAt;

    /** For a provider that answers no health check, and takes any number of calls at once. */
    public AdaptiveGate(LongSupplier nanoTime, RandomGenerator random, IntSupplier nodes) {
        this(nanoTime, random, nodes, UNKNOWN);
    }

    /** @param nodes about how many call the provider, each through a gate of its own */
    public AdaptiveGate(LongSupplier nanoTime, RandomGenerator random, IntSupplier nodes, Endpoint endpoint) {
        this.endpoint = endpoint;
        // Counting from zero lets the parts compare times directly, wherever the clock starts.
        long origin = nanoTime.getAsLong();
        this.clock = () -> nanoTime.getAsLong() - origin;
        this.rate = new Rate(nodes);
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
        return new Status(down, rate.limit(now), inFlight, recent.calls(now), recent.failures(now));
    }

    /** A call that waited for a connection would spend its time-out there, and its wait would pass for the provider's silence. */
    private boolean hasRoom(Lane lane) {
        int most = Math.min(MAX_IN_FLIGHT, endpoint.concurrency());
        return inFlight < (lane == Lane.URGENT ? most : most * PART_UNLESS_URGENT)
                && (!lane.hasHadTrouble() || troubledInFlight < most * PART_FOR_TROUBLED);
    }

    private final class Operation implements Circuit {
        private final HealthCheck health;
        private final Silence silence;
        private final Throttling throttling = new Throttling();
        private final RetryShare retries = new RetryShare();
        private final Probes.Prober prober = probes.newProber();
        private final Turns.Taker taker = turns.newTaker();

        /** Otherwise a few orders that keep being throttled would take the whole of a scarce rate. */
        private final Turns.Taker secondTaker = turns.newTaker();

        /** Retries and probes that have failed since one was answered. */
        private int failedInARow;

        private long lastFailedSentAt;
        private long firstAttempts;

        Operation(String name) {
            this.health = new HealthCheck(then -> endpoint.checkHealth(name, then), clock, this::passedCheck);
            this.silence = new Silence(health::vouches, probes::hurry);
        }

        @Override
        public @Nullable Permit tryAcquire(Lane lane, int throttles) {
            if (!hasRoom(lane)) {
                return null;
            }
            long now = clock.getAsLong();
            boolean probe = silence.holds(lane, now);
            if (!(probe ? tryProbe(lane, now) : admits(lane, now))) {
                return null;
            }
            return new Call(lane, throttles, probe, silence.watch(lane, now), rate.spend(now));
        }

        /** Only a real call can show that an order's last try would have been hopeless, so a hastened probe is never a check. */
        private boolean tryProbe(Lane lane, long now) {
            boolean mayCheck = !prober.isHastened() && silence.canBeExcused() && silence.holds(Lane.FIRST, now);
            return prober.tryProbe(lane, now) && !(mayCheck && health.takesProbe(now));
        }

        private void passedCheck(long now) {
            if (silence.canBeExcused() && silence.holds(Lane.FIRST, now)) {
                probes.hurry(now);
                reopen(silence.excuse(now), now);
            }
        }

        private void reopen(long silentNanos, long now) {
            if (silentNanos >= RESTART_AFTER_NANOS) {
                rate.restart(now);
            }
        }

        private boolean admits(Lane lane, long now) {
            return switch (lane) {
                case URGENT -> rate.allowsUrgent(now);
                case FIRST, REPLAY -> takesTurn(taker, now);
                case SECOND -> takesTurn(secondTaker, now);
                case RETRY -> retries.allows(now) && takesTurn(taker, now);
            };
        }

        private boolean takesTurn(Turns.Taker whose, long now) {
            return whose.tryTake(rate.allows(now), rate.burst(), now);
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
        public void hastenProbe() {
            prober.hasten();
        }

        @Override
        public Optional<Duration> lastFoundHopeless() {
            return failedInARow >= (isDown() ? 1 : Silence.RUN)
                    ? Optional.of(Duration.ofNanos(clock.getAsLong() - lastFailedSentAt))
                    : Optional.empty();
        }

        private final class Call implements Permit {
            private final Lane lane;
            private final int throttles;
            private final boolean probe;

            private final long slot;
            private int requests = 1;
            private boolean finished;
            private Silence.Watch watch;
            private boolean sent;
            private long sentAt;

            Call(Lane lane, int throttles, boolean probe, Silence.Watch watch, long slot) {
                inFlight++;
                firstAttempts += lane.isFirstAttempt() ? 1 : 0;
                troubledInFlight += lane.hasHadTrouble() ? 1 : 0;
                this.throttles = throttles;
                this.watch = watch;
                this.lane = lane;
                this.probe = probe;

                this.slot = slot;
                if (lane == Lane.RETRY) {
                    retries.spend();
                }
            }

            @Override
            public void sent() {
                if (!sent) {
                    sent = true;
                    sentAt = clock.getAsLong();
                    watch = silence.sent(watch, lane, sentAt);
                }
            }

            @Override
            public void countLookup() {
                requests++;
                rate.spendAgain(slot);
            }

            @Override
            public void finish(Result reported) {
                if (finished) {
                    throw new IllegalStateException("A permit was finished twice");
                }
                finished = true;
                inFlight--;
                troubledInFlight -= lane.hasHadTrouble() ? 1 : 0;
                long now = clock.getAsLong();
                if (reported == Result.THROTTLED) {
                    throttling.throttled(throttles, now);
                }
                Result result = reported == Result.THROTTLED && singlesOut(throttles + 1) ? Result.FAILED : reported;
                retries.settle(lane, result);

                if ((probe || lane == Lane.RETRY) && result != Result.UNUSED && result != Result.LOOKED_UP) {
                    failedInARow = result == Result.FAILED ? failedInARow + 1 : 0;
                    lastFailedSentAt = result == Result.FAILED ? Math.max(lastFailedSentAt, sentAt) : lastFailedSentAt;
                }
                recent.record(result, now);
                switch (result) {
                    case ANSWERED -> {
                        answeredAt = now;
                        throttling.answered(throttles, sentAt, now);
                        heard(now);
                    }
                    case THROTTLED -> {
                        if (!isThrottledByItself(now)) {
                            rate.throttled(slot, requests, throttling.isUndecided(now), now);
                        }
                        // A provider that others have already filled is back. Otherwise a 429 says nothing of the
                        // operation, which may be down behind the provider's limiter.
                        if (probe) {
                            heard(now);
                        } else {
                            watch.ignore();
                        }
                    }
                    case LOOKED_UP -> silence.unsent(watch);
                    case UNUSED -> {
                        rate.refund(slot, requests);
                        silence.unsent(watch);
                    }
                    case FAILED -> {} // It stays unanswered, which is all that Silence asks.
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
                reopen(silence.answered(watch, probe, now), now);
            }
        }
    }
}
