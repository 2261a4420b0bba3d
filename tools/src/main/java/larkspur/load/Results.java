package larkspur.load;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import larkspur.load.Tally.Kind;
import larkspur.load.history.Blocks;
import larkspur.load.v1.Measure;
import larkspur.load.v1.SlowRequest;
import larkspur.load.v1.StoredTally;

/** Adds up the measures of a sale's parts. A load sums itself up in just this way, as the only part. */
final class Results {
    private static final int SLOWEST_SHOWN = 10;

    private final List<Path> files = new ArrayList<>();
    private final List<Measure.Beginning> beginnings = new ArrayList<>();
    private final TreeMap<Integer, List<ByteString>> seconds = new TreeMap<>();
    private final List<String> ends = new ArrayList<>();

    /** Refuses the measures of a load that was killed or still runs: figures without its last requests would flatter it. */
    Results read(Path file) throws IOException {
        files.add(file);
        Blocks.read(file, Measure.parser(), measure -> {
            switch (measure.getKindCase()) {
                case BEGINNING -> beginnings.add(measure.getBeginning());
                case SECOND ->
                    seconds.computeIfAbsent(measure.getSecond().getNumber(), _ -> new ArrayList<>())
                            .add(measure.getSecond().getTally());
                case END -> ends.add(measure.getEnd().getStopped());
                case KIND_NOT_SET -> {}
            }
        });
        if (ends.size() != files.size()) {
            throw new LoadException(file + " has no end: its load was killed, or still runs");
        }
        return this;
    }

    /** Also writes the series. */
    Summary summary(Path seriesFile) throws IOException {
        return summary(seriesFile, 0, Integer.MAX_VALUE);
    }

    /** Counts only what happened from one second of the sale until before another. */
    Summary summary(Path seriesFile, int from, int until) throws IOException {
        Measure.Beginning sale = beginnings.getFirst();
        long offerEnd = Math.min(until, Math.ceilDiv(sale.getDurationMicros(), 1_000_000));
        if (from < 0 || from >= offerEnd) {
            throw new LoadException("--from must be a second from 0 to before the end, which is at " + offerEnd);
        }
        Map<Kind, WorstMinute> minutes = new EnumMap<>(Kind.class);
        for (Kind kind : Kind.values()) {
            minutes.put(kind, new WorstMinute(kind, from, offerEnd));
        }
        Tally whole = new Tally();
        List<SlowRequest> slowest = new ArrayList<>();
        try (Series series = new Series(seriesFile)) {
            for (int number = from; !seconds.isEmpty() && number <= seconds.lastKey() && number < until; number++) {
                Tally second = new Tally();
                for (ByteString stored : seconds.getOrDefault(number, List.of())) {
                    second.add(Tally.of(StoredTally.parseFrom(stored)));
                }
                series.add(number + 1, second);
                minutes.values().forEach(minute -> minute.add(second));
                slowest.add(second.slowest());
                whole.add(second);
            }
        }
        Map<String, Summary.Latency> latency = new TreeMap<>();
        minutes.forEach((kind, minute) -> latency.put(kind.word(), minute.summary(whole)));
        long settlingMicros = whole.lastFinalMicros() - from * 1_000_000L;
        return new Summary(
                whole.get(Tally.ACCEPTED),
                whole.get(Tally.SETTLED),
                whole.millis(Kind.ACCEPT, 99),
                whole.millis(Kind.READ, 99),
                whole.millis(Kind.LIST, 99),
                whole.millis(Kind.SETTLE_OVERHEAD, 99),
                whole.get(Tally.OFFERED),
                whole.get(Tally.SKIPPED),
                whole.refused(),
                whole.get(Tally.UNKNOWN),
                whole.get(Tally.NOT_PLACED),
                whole.get(Tally.ERRORS),
                whole.get(Tally.READS_FAILED),
                whole.get(Tally.READS_LEFT_OUT),
                whole.get(Tally.RETRIED),
                whole.get(Tally.FAILED_AFTER_ONE_RETRY),
                whole.byWord(Tally.REFUSED),
                whole.byWord(Tally.FAILED_TRY),
                whole.byWord(Tally.STATUS),
                settlingMicros > 0 ? Math.round(1e7 * whole.get(Tally.SETTLED) / settlingMicros) / 10.0 : 0,
                sale.getOverheadSampled(),
                whole.get(Tally.OVERHEAD_MISSED),
                latency,
                slowest(slowest),
                setup(sale, seriesFile));
    }

    private static List<Summary.Slow> slowest(List<SlowRequest> ofEachSecond) {
        return ofEachSecond.stream()
                .filter(request -> request.getTries() > 0)
                .sorted(Comparator.comparingLong(SlowRequest::getTookMicros).reversed())
                .limit(SLOWEST_SHOWN)
                .map(request -> new Summary.Slow(
                        Tally.millis(request.getTookMicros()),
                        request.getDueMicros() / 1e6,
                        request.getKind(),
                        request.getCustomer(),
                        request.getTries(),
                        request.getNode(),
                        request.getHttpStatus()))
                .toList();
    }

    private Summary.Setup setup(Measure.Beginning sale, Path seriesFile) {
        String stopped = ends.stream().filter(why -> !why.isEmpty()).distinct().collect(Collectors.joining("; "));
        boolean alone = files.size() == 1;
        return new Summary.Setup(
                sale.getWorkloadName(),
                sale.getRate(),
                sale.getDurationMicros() / 1e6,
                sale.getSeed(),
                alone && sale.getParts() > 1 ? sale.getPart() : null,
                sale.getParts(),
                alone ? String.valueOf(files.getFirst().getParent()) : null,
                seriesFile.toString(),
                stopped.isEmpty() ? null : stopped);
    }
}
