package larkspur.verify.gather;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.conformance.CheckProviderCommand;
import larkspur.load.BudgetProbe;
import larkspur.load.ClockProbe;
import larkspur.load.Part;
import larkspur.load.RunClock;
import larkspur.load.Target;
import larkspur.load.history.History;
import larkspur.load.v1.BudgetReading;
import larkspur.load.v1.Event;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.FaultRecord;
import larkspur.platform.Buckets;
import larkspur.simulators.v1.Call;
import larkspur.verify.checks.Budgets;
import larkspur.verify.checks.Faults;
import larkspur.verify.checks.Judge;
import larkspur.verify.checks.Recoveries;
import larkspur.verify.checks.Tally;
import larkspur.verify.checks.Terms;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.ReturnedRefunds;
import larkspur.verify.evidence.StockSetting;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Brings together the history, audit and ledger lines of each customer of one part. Each is sorted on disk, once and unparsed,
 * into slices of customers. The number of slices grows with the evidence, so memory doesn't.
 */
public final class Gatherer implements AutoCloseable {
    private static final long HISTORY_BYTES_A_SLICE = 4 << 20;
    private static final long CALLS_A_SLICE = 40_000;
    private static final long HEAP_BYTES_A_WORKER = 128 << 20;
    private static final int MOST_WORKERS = 16;
    private static final int MOST_SLICES = 8_192;
    private static final int RECOVERY_TRIES = 20;

    private interface SliceTask {
        void run(int slice, Storefront storefront) throws IOException, InterruptedException;
    }

    private final Target target;
    private final Part part;
    private final List<History> histories;
    private final Horizon horizon;
    private final Ledger payment;
    private final Ledger warehouse;
    private final RunClock clock = new RunClock();
    private final Timeline timeline;
    private final ClockProbe probe;
    private final Path scratch;
    private final int workers;
    private final AtomicLong untraced = new AtomicLong();

    /** Scratch files go beside the histories: they are of a like size, and hold payment tokens too. */
    public Gatherer(Target target, Part part, List<History> histories, Horizon horizon) throws IOException {
        this.horizon = horizon;
        this.target = target;
        this.part = part;
        this.histories = histories;
        this.payment = new Ledger("payment", target.paymentUrl(), target.trust(), part);
        this.warehouse = new Ledger("warehouse", target.warehouseUrl(), target.trust(), part);
        this.timeline = new Timeline(histories, payment.regionCount(), warehouse.regionCount());
        this.scratch = Files.createTempDirectory(target.historyDir(), ".verify-");
        // For Ctrl-C. The files in it ask later, and so go first.
        scratch.toFile().deleteOnExit();
        Runtime jvm = Runtime.getRuntime();
        this.workers =
                Math.clamp(Math.min(jvm.availableProcessors(), jvm.maxMemory() / HEAP_BYTES_A_WORKER), 1, MOST_WORKERS);
        this.probe = new ClockProbe(target, part, clock, offset -> timeline.add(Timeline.AUDIT, offset));
    }

    /** The answer to {@code GET /v1/cluster}. */
    public JsonNode cluster() throws IOException {
        return ask("/v1/cluster");
    }

    /** A shard in mid-election is asked again. */
    public Recoveries recoveries() throws IOException {
        for (int tries = 0; tries < RECOVERY_TRIES; tries++) {
            JsonNode report = ask("/v1/recovery");
            if (report.path("unanswered_shards").isEmpty()) {
                return new Recoveries(
                        report.path("founded_shards")
                                .asInt(report.path("shards").size()),
                        report.path("shards")
                                .valueStream()
                                .sorted(Comparator.comparingInt(
                                        shard -> shard.path("shard").asInt()))
                                .map(shard -> shard.path("timeline").asInt())
                                .toList(),
                        ask("/v1/settings").hasNonNull("archive"));
            }
            LockSupport.parkNanos(Patience.POLL.toNanos());
        }
        throw new IOException("Some shards don't answer. `larkspur status` shows why");
    }

    /** What the loads read, and what the nodes say now, which stands for the whole audit. */
    public Budgets budgets() throws IOException {
        List<BudgetReading> readings = new ArrayList<>();
        for (History run : histories) {
            run.budgetReadings().forEach(reading -> readings.add(timeline.moved(numberOf(run), reading)));
        }
        BudgetProbe.read(target, clock)
                .ifPresent(reading -> readings.add(
                        reading.toBuilder().setAtMicros(Long.MAX_VALUE).build()));
        return new Budgets.Read(readings);
    }

    public Faults faults() throws IOException {
        List<FaultRecord> records = new ArrayList<>();
        for (History run : histories) {
            run.faults().ifPresent(record -> records.add(timeline.moved(numberOf(run), record)));
        }
        return new Faults(records);
    }

    /** When the load's first order was due, on the clock that all evidence is judged by. */
    public long offerMicros(History run) {
        return run.events().stream()
                .filter(event -> event.getKind() == Event.Kind.OFFER_BEGAN)
                .mapToLong(event -> sentMicros(run, event))
                .findFirst()
                .orElse(run.run().getStartedMicros());
    }

    /** By the warehouse's regions. */
    public List<List<StockSetting>> stock() throws IOException {
        return warehouse.stock();
    }

    public ReturnedRefunds returnedRefunds() throws IOException {
        return payment.returnedRefunds();
    }

    /** The earliest that a load can have sent it, on the clock that all evidence is judged by. */
    public long sentMicros(History run, Event event) {
        return timeline.earliest(numberOf(run), event.getSentMicros());
    }

    public List<String> clockNotes() {
        return timeline.notes();
    }

    /** Ledger lines that name no customer. None had an effect, since a provider takes only a look-up without one. */
    public long untraced() {
        return untraced.get();
    }

    /**
     * Judges every customer of the part that a history or a ledger names.
     *
     * @param wait how long orders may take to come to rest
     */
    public Tally judge(Terms terms, Duration wait, Consumer<String> progress) throws IOException {
        int slices = slices();
        Spill<Exchange> history = new Spill<>(scratch.resolve("history"), part, slices, Exchange.parser());
        Spill<Exchange> audit = new Spill<>(scratch.resolve("audit"), part, slices, Exchange.parser());
        Spill<Call> calls = new Spill<>(scratch.resolve("calls"), part, slices, Call.parser());
        Patience patience = new Patience(wait, terms.allowStuck());

        progress.accept("Sorting the histories");
        Parallel.each(partitions(), workers, partition -> {
            for (History run : histories) {
                int number = numberOf(run);
                run.readEncoded(partition, exchange -> history.add(Timeline.marked(exchange, number)));
            }
        });

        progress.accept("Reading every order back, and waiting for those still on their way");
        eachSlice(
                slices,
                (slice, storefront) -> new Audit(storefront, patience, read -> audit.add(read.toByteArray()))
                        .run(history.read(slice).keys()));

        progress.accept("Taking the ledgers");
        List<Ledger> ledgers = List.of(payment, warehouse);
        Parallel.each(ledgers, ledgers.size(), ledger -> ledger.readAll(calls::add));

        progress.accept("Checking");
        patience.keepSomeForTheLedgers();
        Judge all = new Judge(terms);
        eachSlice(slices, (slice, storefront) -> {
            Judge judge = new Judge(terms);
            join(
                    history.take(slice),
                    audit.take(slice),
                    calls.take(slice),
                    new FollowUp(storefront, ledgers, patience, timeline, terms.returnedRefunds()),
                    judge);
            synchronized (all) {
                all.tally().add(judge.tally());
            }
        });
        if (part.number() == 1) {
            all.judgeProvider("payment", payment.stat("collapses"));
            all.judgeProvider("warehouse", warehouse.stat("collapses"));
        }
        return all.tally();
    }

    @Override
    public void close() throws IOException {
        probe.close();
        try (Stream<Path> files = Files.list(scratch)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        Files.delete(scratch);
    }

    /** From the first node that answers. */
    private JsonNode ask(String path) throws IOException {
        String last = "";
        for (URI node : target.nodes()) {
            try (InputStream body = Http.open(
                    node.resolve(path), target.trust(), Map.of("authorization", "Bearer " + target.operatorKey()))) {
                return JsonMapper.shared().readTree(body);
            } catch (IOException | JacksonException e) {
                last = node + ": " + e.getMessage();
            }
        }
        throw new IOException("Can't reach the cluster with this operator key. " + last);
    }

    private int numberOf(History run) {
        return histories.indexOf(run) + 1;
    }

    private List<Integer> partitions() {
        return IntStream.rangeClosed(
                        Buckets.shardOf(part.firstBucket(), History.PARTITIONS),
                        Buckets.shardOf(part.endBucket() - 1, History.PARTITIONS))
                .boxed()
                .toList();
    }

    private int slices() throws IOException {
        long historyBytes = 0;
        for (History run : histories) {
            try (Stream<Path> files = Files.list(run.folder())) {
                historyBytes += files.mapToLong(file -> file.toFile().length()).sum()
                        * Math.min(run.part().of(), part.of())
                        / part.of();
            }
        }
        long calls = (payment.stat("calls") + warehouse.stat("calls")) / part.of();
        // Several for each worker, so that none is long left idle at the end.
        return Math.clamp(
                Math.max(historyBytes / HISTORY_BYTES_A_SLICE, calls / CALLS_A_SLICE), 4 * workers, MOST_SLICES);
    }

    /** Neighbouring slices are one node's, so workers take them far apart, and keep all the part's nodes busy. */
    private void eachSlice(int slices, SliceTask task) throws IOException {
        int stride = Math.ceilDiv(slices, workers);
        List<Integer> turns = IntStream.range(0, stride * workers)
                .map(turn -> turn % workers * stride + turn / workers)
                .filter(slice -> slice < slices)
                .boxed()
                .toList();
        List<Storefront> storefronts = new ArrayList<>();
        try {
            while (storefronts.size() < workers) {
                storefronts.add(new Storefront(target, clock, horizon));
            }
            BlockingQueue<Storefront> idle = new ArrayBlockingQueue<>(workers, false, storefronts);
            Parallel.each(turns, workers, slice -> {
                Storefront storefront = idle.take();
                task.run(slice, storefront);
                idle.add(storefront);
            });
        } finally {
            storefronts.forEach(Storefront::close);
        }
    }

    private void join(
            Slice<Exchange> histories, Slice<Exchange> audits, Slice<Call> calls, FollowUp followUp, Judge judge)
            throws IOException, InterruptedException {
        Set<String> customers = new HashSet<>(histories.keys());
        customers.addAll(calls.keys());
        if (customers.remove("")) {
            untraced.addAndGet(calls.get("").size());
        }
        for (String customer : customers) {
            List<Exchange> history =
                    histories.get(customer).stream().map(horizon::apply).toList();
            List<Exchange> audit = audits.get(customer);
            CustomerEvidence evidence = timeline.evidence(customer, history, audit, ofClusters(calls.get(customer)));
            if (!followUp.takes(evidence, history, audit)) {
                judge.judge(evidence);
            }
        }
        followUp.run().forEach(judge::judge);
    }

    /** Leaves out the orders that check-provider has made up. */
    private static List<Call> ofClusters(List<Call> calls) {
        return calls.stream()
                .filter(call -> !call.getOrder().startsWith(CheckProviderCommand.ORDER_PREFIX))
                .toList();
    }
}
