package larkspur.verify.gather;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.load.Target;
import larkspur.load.history.History;
import larkspur.load.v1.Exchange;
import larkspur.verify.checks.Judge;
import larkspur.verify.checks.Terms;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.StockSetting;
import larkspur.verify.v1.Call;
import larkspur.verify.v1.Dossier;
import tools.jackson.databind.JsonNode;

/**
 * Brings each customer's history, audit and ledger lines together. A ledger knows orders and a history knows customers, so
 * the lines go through two sorts on disk: by order, to learn whose they are, and then by customer. The number of slices
 * grows with the evidence, so memory doesn't.
 */
public final class Gatherer implements AutoCloseable {
    private static final long HISTORY_BYTES_A_SLICE = 4 << 20;
    private static final long CALLS_A_SLICE = 40_000;
    private static final long HEAP_BYTES_A_WORKER = 128 << 20;
    private static final int MOST_WORKERS = 16;
    private static final int MOST_SLICES = 8_192;
    private static final int REQUESTS_AT_ONCE = 2_048;
    /** Stands for the customer of an effect whose calls name none. */
    private static final String NOBODY = "nobody";

    private final List<History> histories;
    private final Path scratch;
    private final Storefront storefront;
    private final Ledger payment;
    private final Ledger warehouse;
    private final int workers;
    private final AtomicLong untraced = new AtomicLong();

    /** Scratch files go beside the histories: they are of a like size, and hold payment tokens too. */
    public Gatherer(Target target, List<History> histories) throws IOException {
        this.histories = histories;
        this.scratch = Files.createTempDirectory(target.historyDir(), ".verify-");
        // For Ctrl-C. The files in it ask later, and so go first.
        scratch.toFile().deleteOnExit();
        this.storefront = new Storefront(target);
        this.payment = new Ledger("payment", target.paymentUrl());
        this.warehouse = new Ledger("warehouse", target.warehouseUrl());
        Runtime jvm = Runtime.getRuntime();
        this.workers =
                Math.clamp(Math.min(jvm.availableProcessors(), jvm.maxMemory() / HEAP_BYTES_A_WORKER), 1, MOST_WORKERS);
    }

    /** The answer to {@code GET /v1/cluster}. */
    public JsonNode cluster() throws IOException, InterruptedException {
        return storefront.describe();
    }

    public List<StockSetting> stock() throws IOException, InterruptedException {
        return warehouse.stock();
    }

    /** Orders that only calls without a customer or an effect name, such as look-ups. They can't be read. */
    public long untraced() {
        return untraced.get();
    }

    /**
     * Judges every customer that a history or a ledger names.
     *
     * @param wait how long orders may take to come to rest
     */
    public Judge judge(Terms terms, Duration wait, Consumer<String> progress) throws IOException, InterruptedException {
        int slices = slices();
        Spill<Exchange> history =
                new Spill<>(scratch.resolve("history"), slices, Exchange.parser(), Exchange::getCustomer);
        Spill<Exchange> audit = new Spill<>(scratch.resolve("audit"), slices, Exchange.parser(), Exchange::getCustomer);
        Spill<Call> byOrder = new Spill<>(scratch.resolve("orders"), slices, Call.parser(), Call::getOrder);
        Spill<Dossier> byCustomer =
                new Spill<>(scratch.resolve("customers"), slices, Dossier.parser(), Dossier::getCustomer);
        Patience patience = new Patience(wait, terms.allowStuck());

        progress.accept("Sorting the histories");
        Parallel.times(History.PARTITIONS, workers, partition -> {
            for (History run : histories) {
                run.read(partition, history::add);
            }
        });

        progress.accept("Reading every order back, and waiting for those still on their way");
        Audit auditor = new Audit(storefront, patience, REQUESTS_AT_ONCE / workers, audit::add);
        Parallel.times(slices, workers, slice -> {
            Map<String, Set<String>> ids = new HashMap<>();
            Slice<Exchange> recorded = history.read(slice);
            for (String customer : recorded.keys()) {
                ids.put(customer, Audit.idsIn(recorded.get(customer)));
            }
            auditor.run(ids);
            ids.forEach((customer, orders) -> orders.forEach(order -> byOrder.add(claim(customer, order))));
        });

        progress.accept("Taking the ledgers");
        Parallel.each(List.of(payment, warehouse), 2, ledger -> ledger.readAll(workers, byOrder::add));
        Parallel.times(slices, workers, slice -> {
            Slice<Call> lines = byOrder.take(slice);
            for (String order : lines.keys()) {
                file(lines.get(order), byCustomer);
            }
        });

        progress.accept("Checking");
        patience.keepSomeForTheLedgers();
        FollowUp followUp = new FollowUp(storefront, List.of(payment, warehouse), patience);
        Judge all = new Judge(terms);
        Parallel.times(slices, workers, slice -> {
            Judge judge = new Judge(terms);
            join(history.take(slice), audit.take(slice), byCustomer.take(slice), followUp, judge::judge);
            synchronized (all) {
                all.add(judge);
            }
        });
        all.judgeProvider("payment", payment.stat("collapses"));
        all.judgeProvider("warehouse", warehouse.stat("collapses"));
        return all;
    }

    @Override
    public void close() throws IOException {
        storefront.close();
        payment.close();
        warehouse.close();
        try (Stream<Path> files = Files.list(scratch)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        Files.delete(scratch);
    }

    private int slices() throws IOException, InterruptedException {
        long historyBytes = 0;
        for (History run : histories) {
            try (Stream<Path> files = Files.list(run.folder())) {
                historyBytes += files.mapToLong(file -> file.toFile().length()).sum();
            }
        }
        long calls = payment.stat("calls") + warehouse.stat("calls");
        return Math.clamp(Math.max(historyBytes / HISTORY_BYTES_A_SLICE, calls / CALLS_A_SLICE), workers, MOST_SLICES);
    }

    /** Says whose an order is. It is sorted along with the order's calls, and has no operation. */
    private static Call claim(String customer, String order) {
        return Call.newBuilder().setOrder(order).setCustomer(customer).build();
    }

    /** The cluster's word on whose an order is goes before the ledger's, so a call for the wrong customer is seen as one. */
    private void file(List<Call> lines, Spill<Dossier> byCustomer) {
        Set<String> owners = new HashSet<>();
        List<Call> calls = new ArrayList<>();
        for (Call line : lines) {
            if (line.getOperation().isEmpty()) {
                owners.add(line.getCustomer());
            } else {
                calls.add(line);
            }
        }
        if (owners.isEmpty()) {
            calls.stream()
                    .map(Call::getCustomer)
                    .filter(customer -> !customer.isEmpty())
                    .findFirst()
                    .or(() -> calls.stream().filter(Call::getExecuted).findAny().map(_ -> NOBODY))
                    .ifPresentOrElse(owners::add, untraced::incrementAndGet);
        }
        owners.forEach(owner -> byCustomer.add(
                Dossier.newBuilder().setCustomer(owner).addAllCalls(calls).build()));
    }

    private void join(
            Slice<Exchange> history,
            Slice<Exchange> audit,
            Slice<Dossier> dossiers,
            FollowUp followUp,
            Consumer<CustomerEvidence> each)
            throws IOException {
        Set<String> customers = new HashSet<>(history.keys());
        customers.addAll(dossiers.keys());
        List<CustomerEvidence> owed = new ArrayList<>();
        for (String customer : customers) {
            CustomerEvidence evidence = CustomerEvidence.of(
                    customer, history.get(customer), audit.get(customer), callsIn(dossiers.get(customer)));
            if (evidence.orders().stream().anyMatch(FollowUp::isOwed)) {
                owed.add(evidence);
            } else {
                each.accept(evidence);
            }
        }
        Collection<CustomerEvidence> followed = new ConcurrentLinkedQueue<>();
        Parallel.each(owed, REQUESTS_AT_ONCE / workers, evidence -> {
            String customer = evidence.customer();
            List<Exchange> reads = audit.get(customer);
            List<Call> calls = callsIn(dossiers.get(customer));
            for (OrderEvidence order : evidence.orders()) {
                if (FollowUp.isOwed(order)) {
                    followUp.run(order, reads, calls);
                }
            }
            followed.add(CustomerEvidence.of(customer, history.get(customer), reads, calls));
        });
        followed.forEach(each);
    }

    private static List<Call> callsIn(List<Dossier> dossiers) {
        List<Call> calls = new ArrayList<>();
        dossiers.forEach(dossier -> calls.addAll(dossier.getCallsList()));
        return calls;
    }
}
