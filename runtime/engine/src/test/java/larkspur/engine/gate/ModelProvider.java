package larkspur.engine.gate;

import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.engine.gate.Gate.Result;

/** A provider with latency, faults and a capacity. It collapses for 20 s after 3 s of being offered 1.5 times that. */
final class ModelProvider implements Gate.Endpoint {
    enum Op {
        AUTHORIZE(400, 2000),
        CAPTURE(150, 800),
        VOID(150, 800),
        RESERVE(20, 150),
        BOOK(120, 700);

        private final double medianMillis;
        private final double sigma;

        Op(double medianMillis, double p99Millis) {
            this.medianMillis = medianMillis;
            this.sigma = Math.log(p99Millis / medianMillis) / 2.326;
        }
    }

    enum Fault {
        NONE,
        REFUSE,
        HANG
    }

    /** The ways in which providers count calls against their capacity. */
    enum Limiter {
        QUARTER_SECOND_BUCKET,
        ONE_SECOND_BUCKET,
        CALENDAR_SECOND
    }

    interface Faults {
        /** An order's luck is fixed, and uniform in [0, 1). */
        Fault of(Op op, double luck);
    }

    static final Faults HEALTHY = (_, _) -> Fault.NONE;

    Faults faults = HEALTHY;
    Limiter limiter = Limiter.QUARTER_SECOND_BUCKET;
    double capacity = Double.POSITIVE_INFINITY;

    /** Calls a second. The others wait in line without a 429, and are worked on even if their callers have given up. */
    double speed = Double.POSITIVE_INFINITY;

    double slowness = 1;
    int delayMillis;

    /** Each answer takes up to so much longer, at random. */
    int spreadMillis;

    int refusalMillis = 1;
    int collapses;
    long requests;
    long answers;
    long timeOuts;

    /** The part of all calls that get a 429 whatever the rate. */
    double strays;

    /** Calls a second, for operations that are limited apart from the others. */
    final Map<Op, Double> ownLimits = new EnumMap<>(Op.class);

    final Map<Op, Integer> offeredOf = new EnumMap<>(Op.class);
    final Map<Op, Integer> servedOf = new EnumMap<>(Op.class);
    private final Map<Op, Double> ownTokens = new EnumMap<>(Op.class);

    private final Timeline time;
    private final RandomGenerator random;
    private final int[] offered = new int[1000];
    private final int[] served = new int[1000];
    private double tokens = Double.POSITIVE_INFINITY;
    private double queued;
    private int secondsOver;
    private int collapsedUntil;

    ModelProvider(Timeline time, RandomGenerator random) {
        this.time = time;
        this.random = random;
    }

    void step() {
        queued = Math.max(0, queued - speed / 1000);
        ownLimits.forEach((op, limit) ->
                ownTokens.put(op, Math.min(limit, ownTokens.getOrDefault(op, 0.0) + limit / 1000)));
        boolean newSecond = time.millis() % 1000 == 0;
        tokens = switch (limiter) {
            case QUARTER_SECOND_BUCKET -> Math.min(capacity / 4 + 1, tokens + capacity / 1000);
            case ONE_SECOND_BUCKET -> Math.min(capacity, tokens + capacity / 1000);
            case CALENDAR_SECOND -> Math.min(capacity, newSecond ? capacity : tokens);
        };
        if (newSecond && time.second() > collapsedUntil) {
            secondsOver = offered[time.second() - 1] >= 1.5 * capacity ? secondsOver + 1 : 0;
            if (secondsOver == 3) {
                secondsOver = 0;
                collapses++;
                collapsedUntil = time.second() + 20;
            }
        }
    }

    /** It is taken for an order that has no bad luck of its own. */
    @Override
    public void checkHealth(String operation, Consumer<Boolean> callback) {
        requests++;
        Fault fault = time.second() < collapsedUntil ? Fault.REFUSE : faults.of(Op.valueOf(operation), 0.999);
        double latency = fault == Fault.HANG ? 10_000 : refusalMillis + waitMillis();
        time.after(Math.min(latency, 10_000), () -> callback.accept(fault == Fault.NONE && latency < 10_000));
    }

    /** Of a call that joins the line now. */
    double waitMillis() {
        return 1000 * queued / speed;
    }

    @Override
    public Duration callTimeout() {
        return Duration.ofSeconds(10);
    }

    @Override
    public int concurrency() {
        return Integer.MAX_VALUE;
    }

    void request(Op op, double luck, Consumer<Result> reply) {
        requests++;
        offered[time.second()]++;
        Fault fault = time.second() < collapsedUntil ? Fault.REFUSE : faults.of(op, luck);
        offeredOf.merge(op, 1, Integer::sum);
        if (tokens < 1 || ownTokens.getOrDefault(op, 1.0) < 1 || (strays > 0 && random.nextDouble() < strays)) {
            time.after(refusalMillis, () -> reply.accept(Result.THROTTLED));
            return;
        }
        tokens--;
        ownTokens.computeIfPresent(op, (_, left) -> left - 1);
        switch (fault) {
            case REFUSE -> time.after(refusalMillis, () -> reply.accept(Result.FAILED));
            case HANG -> time.after(10_000, () -> reply.accept(Result.FAILED));
            case NONE -> {
                served[time.second()]++;
                servedOf.merge(op, 1, Integer::sum);
                queued++;
                double latency = waitMillis()
                        + delayMillis
                        + (spreadMillis > 0 ? random.nextInt(spreadMillis) : 0)
                        + slowness * op.medianMillis * Math.exp(op.sigma * random.nextGaussian());
                time.after(Math.min(latency, 10_000), () -> {
                    answers += latency < 10_000 ? 1 : 0;
                    timeOuts += latency < 10_000 ? 0 : 1;
                    reply.accept(latency < 10_000 ? Result.ANSWERED : Result.FAILED);
                });
            }
        }
    }

    /** The part of the capacity that was used in the last seconds. */
    double used(int seconds) {
        return Arrays.stream(served, time.second() - seconds, time.second()).sum() / (seconds * capacity);
    }

    /** The most that was offered in three seconds running, among the last seconds, in multiples of the capacity. */
    double peakOffered(int seconds) {
        int most = 0;
        for (int s = time.second() - seconds; s + 3 <= time.second(); s++) {
            most = Math.max(most, offered[s] + offered[s + 1] + offered[s + 2]);
        }
        return most / (3 * capacity);
    }
}
