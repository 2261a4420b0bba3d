package larkspur.load;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import larkspur.load.v1.Exchange;

/** A run's counts and latencies. Any thread may record. */
final class Meter {
    private final long startMicros;
    private final Latencies accepts;
    private final Latencies reads;
    private final Latencies lists;
    private final Latencies overheads;
    private final Latencies sendLag;
    private final LongAdder offered = new LongAdder();
    private final LongAdder skipped = new LongAdder();
    private final LongAdder accepted = new LongAdder();
    private final LongAdder unknown = new LongAdder();
    private final LongAdder errors = new LongAdder();
    private final LongAdder readsFailed = new LongAdder();
    private final Map<String, Long> refused = new ConcurrentHashMap<>();
    private final Map<String, Long> failedTries = new ConcurrentHashMap<>();
    private final Map<String, Long> statuses = new ConcurrentHashMap<>();
    private final LongAdder settled = new LongAdder();

    Meter(long startMicros, Duration run) {
        this.startMicros = startMicros;
        accepts = new Latencies(startMicros, run);
        reads = new Latencies(startMicros, run);
        lists = new Latencies(startMicros, run);
        overheads = new Latencies(startMicros, run);
        sendLag = new Latencies(startMicros, run);
    }

    void offered(long dueMicros, long sentMicros) {
        offered.increment();
        sendLag.add(dueMicros, sentMicros - dueMicros);
    }

    void skipped() {
        skipped.increment();
    }

    void tried(Exchange exchange) {
        if (Outcome.of(exchange) != Outcome.SUCCEEDED) {
            failedTries.merge(Outcome.cause(exchange), 1L, Long::sum);
        }
    }

    /** A request that failed counts too, for as long as its shopper waited: leaving it out would flatter a bad run. */
    void ended(Exchange lastTry) {
        Latencies kind = lastTry.hasPlace() ? accepts : lastTry.hasRead() ? reads : lists;
        kind.add(lastTry.getDueMicros(), lastTry.getAnsweredMicros() - lastTry.getDueMicros());
        if (!lastTry.hasPlace() && Outcome.of(lastTry) != Outcome.SUCCEEDED) {
            readsFailed.increment();
        }
    }

    /** Once for each order that was offered. */
    void decided(Outcome outcome, String cause) {
        switch (outcome) {
            case SUCCEEDED -> accepted.increment();
            case UNDECIDED -> unknown.increment();
            case REFUSED -> refused.merge(cause, 1L, Long::sum);
            case ERROR -> errors.increment();
        }
    }

    /** Once for each order that was accepted. */
    void left(String status, boolean isFinal) {
        statuses.merge(status, 1L, Long::sum);
        if (isFinal) {
            settled.increment();
        }
    }

    void overhead(long dueMicros, long tookMicros) {
        overheads.add(dueMicros, tookMicros);
    }

    Progress progress(long nowMicros, boolean settling) {
        return new Progress(
                Math.round((nowMicros - startMicros) / 1e6),
                settling,
                offered.sum(),
                accepted.sum(),
                refusedInAll(),
                unknown.sum(),
                errors.sum(),
                settled.sum(),
                accepts.p99SinceLastAsked(),
                reads.p99SinceLastAsked(),
                lists.p99SinceLastAsked());
    }

    Summary summary(Summary.Setup run, Settlement.Result settlement) {
        Summary.Latency accept = accepts.summary();
        Summary.Latency read = reads.summary();
        Summary.Latency list = lists.summary();
        Summary.Latency overhead = overheads.summary();
        double settlingSeconds = (settlement.lastFinalMicros() - startMicros) / 1e6;
        return new Summary(
                accepted.sum(),
                settled.sum(),
                accept.p99Ms(),
                read.p99Ms(),
                list.p99Ms(),
                overhead.p99Ms(),
                offered.sum(),
                skipped.sum(),
                refusedInAll(),
                unknown.sum(),
                errors.sum(),
                readsFailed.sum(),
                new TreeMap<>(refused),
                new TreeMap<>(failedTries),
                new TreeMap<>(statuses),
                settlingSeconds > 0 ? Math.round(10 * settled.sum() / settlingSeconds) / 10.0 : 0,
                settlement.sampled(),
                new Summary.Details(accept, read, list, overhead, sendLag.summary()),
                run);
    }

    private long refusedInAll() {
        return refused.values().stream().mapToLong(Long::longValue).sum();
    }
}
