package larkspur.saga.gate;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A gate that learns everything from how its own calls end. A call needs an operation that is not {@linkplain Silence
 * silent} (or else one of the {@link Probes}), a place in the {@link RetryShare} if it has failed before, and its {@link
 * Turns turn} at the provider's {@link Rate}.
 */
public final class AdaptiveGate implements Gate {
    static final int MAX_IN_FLIGHT = 30_000;

    /** Leaves room for undos and captures when forward calls hang. */
    private static final int MAX_IN_FLIGHT_UNLESS_URGENT = 27_000;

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
    private int inFlight;

    /** @param nodes about how many call the provider, each through a gate of its own */
    public AdaptiveGate(LongSupplier nanoTime, RandomGenerator random, IntSupplier nodes) {
        // Counting from zero lets the parts compare times directly, wherever the clock starts.
        long origin = nanoTime.getAsLong();
        this.clock = () -> nanoTime.getAsLong() - origin;
        this.rate = new Rate(nodes);
        this.probes = new Probes(random);
    }

    @Override
    public Circuit circuit(String operation) {
        return operations.computeIfAbsent(operation, _ -> new Operation());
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

    private final class Operation implements Circuit {
        private final Silence silence = new Silence(probes::hurry);
        private final RetryShare retries = new RetryShare();
        private final Probes.Prober prober = probes.newProber();
        private final Turns.Taker taker = turns.newTaker();

        /** Retries and probes that have failed since one was answered. */
        private int failedInARow;

        private long lastFailedSentAt;

        @Override
        public @Nullable Permit tryAcquire(Lane lane) {
            if (inFlight >= (lane == Lane.URGENT ? MAX_IN_FLIGHT : MAX_IN_FLIGHT_UNLESS_URGENT)) {
                return null;
            }
            long now = clock.getAsLong();
            boolean probe = silence.holds(lane, now);
            if (!(probe ? prober.tryProbe(lane, now) : admits(lane, now))) {
                return null;
            }
            inFlight++;
            return new Call(lane, probe, silence.watch(lane, now), rate.spend(now));
        }

        private boolean admits(Lane lane, long now) {
            return switch (lane) {
                case URGENT -> rate.allowsUrgent(now);
                case FIRST -> takesTurn(now);
                case RETRY -> retries.allows(now) && takesTurn(now);
            };
        }

        private boolean takesTurn(long now) {
            return taker.tryTake(rate.allows(now), rate.burst(), now);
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
            private final boolean probe;

            private final long slot;
            private int requests = 1;
            private boolean finished;
            private Silence.Watch watch;
            private boolean sent;
            private long sentAt;

            Call(Lane lane, boolean probe, Silence.Watch watch, long slot) {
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
            public void finish(Result result) {
                if (finished) {
                    throw new IllegalStateException("A permit was finished twice");
                }
                finished = true;
                inFlight--;
                retries.settle(lane, result);
                long now = clock.getAsLong();

                if ((probe || lane == Lane.RETRY) && result != Result.UNUSED) {
                    failedInARow = result == Result.FAILED ? failedInARow + 1 : 0;
                    lastFailedSentAt = result == Result.FAILED ? Math.max(lastFailedSentAt, sentAt) : lastFailedSentAt;
                }
                recent.record(result, now);
                switch (result) {
                    case ANSWERED -> heard(now);
                    case THROTTLED -> {
                        rate.throttled(slot, requests, now);
                        // A provider that others have already filled is back. Otherwise a 429 says nothing of the
                        // operation, which may be down behind the provider's limiter.
                        if (probe) {
                            heard(now);
                        } else {
                            watch.ignore();
                        }
                    }
                    case UNUSED -> {
                        rate.refund(slot, requests);
                        silence.unsent(watch);
                    }
                    case FAILED -> {} // It stays unanswered, which is all that Silence asks.
                }
            }

            private void heard(long now) {
                if (probe) {
                    probes.hurry(now);
                }
                if (silence.answered(watch, probe, now) >= RESTART_AFTER_NANOS) {
                    rate.restart(now);
                }
            }
        }
    }
}
