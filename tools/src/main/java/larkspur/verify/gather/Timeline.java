package larkspur.verify.gather;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import larkspur.load.history.History;
import larkspur.load.v1.BudgetReading;
import larkspur.load.v1.ClockOffset;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.FaultRecord;
import larkspur.platform.Buckets;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.gather.Offsets.Bounds;

/**
 * Puts the times of all loads, of the audit and of all ledgers on one clock: the steady clock of payment's first region, which
 * every run measures. What the measurements leave open counts in the cluster's favour. Any thread may call it.
 */
public final class Timeline {
    /** Runs are numbered from 1 in the order of their histories, and this is the verification's own. */
    static final int AUDIT = 0;

    private static final Set<String> PAYMENT_OPERATIONS = Set.of("authorize", "resume", "capture", "void", "refund");

    private record Region(ClockOffset.Provider provider, int number) {}

    private static final Region SHARED = new Region(ClockOffset.Provider.PAYMENT, 0);

    private final List<History> histories;
    private final int paymentRegions;
    private final int warehouseRegions;
    private final List<Offsets> runs = new ArrayList<>();
    private final Map<Region, Offsets> regions = new ConcurrentHashMap<>();
    private final List<Long> loadErrors = new ArrayList<>();

    public Timeline(List<History> histories, int paymentRegions, int warehouseRegions) throws IOException {
        this.histories = histories;
        this.paymentRegions = paymentRegions;
        this.warehouseRegions = warehouseRegions;
        runs.add(new Offsets());
        for (History history : histories) {
            int run = runs.size();
            runs.add(new Offsets());
            // Other regions are related to the shared clock by way of the run's, so its measurements go first.
            Map<Boolean, List<ClockOffset>> byShared = history.clockOffsets().stream()
                    .collect(
                            Collectors.partitioningBy(offset -> regionOf(offset).equals(SHARED)));
            for (boolean shared : List.of(true, false)) {
                for (ClockOffset offset : byShared.getOrDefault(shared, List.of())) {
                    add(run, offset);
                    loadErrors.add(boundsOf(offset).error());
                }
            }
        }
    }

    void add(int run, ClockOffset offset) {
        Offsets toShared = runs.get(run);
        Bounds measured = boundsOf(offset);
        if (regionOf(offset).equals(SHARED)) {
            toShared.add(offset.getAtMicros(), measured);
        } else if (!toShared.isEmpty()) {
            offsetsOf(regionOf(offset))
                    .add(
                            offset.getAtMicros() + measured.middle(),
                            toShared.at(offset.getAtMicros()).minus(measured));
        }
    }

    /** Marks an encoded exchange as a run's without parsing it: protobuf merges messages that follow each other. */
    static byte[] marked(byte[] exchange, int run) {
        byte[] mark = Exchange.newBuilder().setRun(run).build().toByteArray();
        byte[] both = Arrays.copyOf(exchange, exchange.length + mark.length);
        System.arraycopy(mark, 0, both, exchange.length, mark.length);
        return both;
    }

    /** The earliest that a time of this run can have been. */
    long earliest(int run, long micros) {
        return micros + runs.get(run).at(micros).least();
    }

    /** The latest that a time of this run can have been. */
    long latest(int run, long micros) {
        return micros + runs.get(run).at(micros).most();
    }

    BudgetReading moved(int run, BudgetReading reading) {
        return reading.toBuilder()
                .setAtMicros(earliest(run, reading.getAtMicros()))
                .build();
    }

    /** Each fault grows, and the time that the record covers shrinks. */
    FaultRecord moved(int run, FaultRecord record) {
        FaultRecord.Builder moved = record.toBuilder()
                .setFromMicros(latest(run, record.getFromMicros()))
                .setUntilMicros(earliest(run, record.getUntilMicros()));
        moved.getFaultsBuilderList()
                .forEach(fault -> fault.setBeganMicros(earliest(run, fault.getBeganMicros()))
                        .setEndedMicros(latest(run, fault.getEndedMicros())));
        return moved.build();
    }

    public CustomerEvidence evidence(String customer, List<Exchange> history, List<Exchange> audit, List<Call> calls) {
        int bucket = Buckets.of(customer);
        Offsets payment = offsetsOf(new Region(ClockOffset.Provider.PAYMENT, Buckets.shardOf(bucket, paymentRegions)));
        Offsets warehouse =
                offsetsOf(new Region(ClockOffset.Provider.WAREHOUSE, Buckets.shardOf(bucket, warehouseRegions)));
        List<Call> moved = new ArrayList<>(calls.size());
        Map<String, Long> errors = new HashMap<>();
        calls.stream()
                .collect(Collectors.groupingBy(Call::getOrder, LinkedHashMap::new, Collectors.toList()))
                .forEach((order, own) -> {
                    Map<Boolean, List<Call>> byPayment = own.stream()
                            .filter(call -> !call.getOperation().equals("lookup"))
                            .collect(Collectors.partitioningBy(
                                    call -> PAYMENT_OPERATIONS.contains(call.getOperation())));
                    errors.put(
                            order,
                            move(byPayment.getOrDefault(true, List.of()), payment, moved)
                                    + move(byPayment.getOrDefault(false, List.of()), warehouse, moved));
                });
        // A look-up doesn't say whose it is. It gets the later of its two possible times, since it only shows that its
        // order existed.
        for (Call call : calls) {
            if (call.getOperation().equals("lookup")) {
                long received = call.getReceivedMicros() - call.getReceivedStepMicros();
                moved.add(call.toBuilder()
                        .setReceivedMicros(received
                                + payment.at(received)
                                        .or(warehouse.at(received))
                                        .most())
                        .build());
            }
        }
        return CustomerEvidence.of(customer, widen(history), widen(audit), moved, errors);
    }

    /** How well the loads knew the clocks, which is how strictly their answers are judged. */
    List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (!loadErrors.isEmpty()) {
            List<Long> sorted = loadErrors.stream().sorted().toList();
            notes.add(String.format(
                    Locale.ROOT,
                    "Loads knew the simulators' clocks to within %.2f ms in the median, and %.2f ms at worst",
                    sorted.get(sorted.size() / 2) / 1e3,
                    sorted.getLast() / 1e3));
        }
        for (int i = 0; i < histories.size(); i++) {
            if (runs.get(i + 1).isEmpty()) {
                notes.add("The load of " + histories.get(i).folder().getFileName()
                        + " measured no clock, so only --clock-error allows for a difference");
            }
        }
        return notes;
    }

    /** An exchange is a span already, so it grows to cover all the instants that it can have had. */
    private List<Exchange> widen(List<Exchange> exchanges) {
        return exchanges.stream()
                .map(exchange -> exchange.toBuilder()
                        .setSentMicros(earliest(exchange.getRun(), exchange.getSentMicros()))
                        .setAnsweredMicros(latest(exchange.getRun(), exchange.getAnsweredMicros()))
                        .build())
                .toList();
    }

    /** Adds one order's calls at one provider with their likeliest times, and returns how far off those may be. */
    private static long move(List<Call> calls, Offsets offsets, List<Call> moved) {
        long error = 0;
        for (Call call : calls) {
            long received = call.getReceivedMicros() - call.getReceivedStepMicros();
            long executed = call.getExecutedMicros() - call.getExecutedStepMicros();
            Bounds offset = offsets.at(received).or(offsets.at(executed));
            Call.Builder copy = call.toBuilder()
                    .setReceivedMicros(received + offset.middle())
                    .setExecutedMicros(executed + offset.middle());
            error = Math.max(error, offset.error());
            if (call.getExpiresMicros() != 0) {
                long expires = call.getExpiresMicros() - stepAtExpiry(call, calls);
                Bounds then = offsets.at(expires);
                copy.setExpiresMicros(expires + then.middle());
                error = Math.max(error, then.error());
            }
            moved.add(copy.build());
        }
        return error;
    }

    /** A hold expires by the wall clock, so the first call that found it expired knows best how that clock stood. */
    private static long stepAtExpiry(Call hold, List<Call> calls) {
        return calls.stream()
                .filter(call -> call.getExecutedMicros() >= hold.getExpiresMicros())
                .findFirst()
                .orElse(calls.getLast())
                .getExecutedStepMicros();
    }

    private Offsets offsetsOf(Region region) {
        return regions.computeIfAbsent(region, _ -> new Offsets());
    }

    private static Region regionOf(ClockOffset offset) {
        return new Region(offset.getProvider(), offset.getRegion());
    }

    private static Bounds boundsOf(ClockOffset offset) {
        return new Bounds(offset.getLeastMicros(), offset.getMostMicros());
    }
}
