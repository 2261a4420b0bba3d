package larkspur.load;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import larkspur.load.history.Blocks;
import larkspur.load.v1.Measure;

/** Moves the meters' tallies to a file as the run goes, so that its length costs no memory. */
final class Measures implements Closeable {
    static final String FILE = "measures.bin";

    /** Nearly all that concerns a second is known this much later, so most seconds are written once. */
    private static final int SECONDS_KEPT = 10;

    private final Blocks file;
    private final Series live;
    private final List<Meter> meters;
    private final SortedMap<Integer, Tally> recent = new TreeMap<>();
    private final Tally total = new Tally();
    private int second;

    Measures(Path folder, Measure.Beginning beginning, List<Meter> meters) throws IOException {
        this.file = new Blocks(folder.resolve(FILE));
        this.live = new Series(folder.resolve("progress.csv"));
        this.meters = meters;
        file.add(Measure.newBuilder().setBeginning(beginning).build());
    }

    /** Call it once a second. */
    Progress collect(boolean settling) throws IOException {
        Tally lately = take();
        total.add(lately);
        live.add(++second, lately);
        write(recent.headMap(second - SECONDS_KEPT));
        return Progress.of(second, settling, total, lately);
    }

    void end(String stopped) throws IOException {
        take();
        write(recent);
        file.add(Measure.newBuilder()
                .setEnd(Measure.End.newBuilder().setStopped(stopped))
                .build());
    }

    @Override
    public void close() throws IOException {
        try (live) {
            file.close();
        }
    }

    private Tally take() {
        Tally lately = new Tally();
        for (Meter meter : meters) {
            meter.take().forEach((number, tally) -> {
                lately.add(tally);
                recent.merge(number, tally, Tally::add);
            });
        }
        return lately;
    }

    private void write(Map<Integer, Tally> seconds) throws IOException {
        for (Map.Entry<Integer, Tally> each : seconds.entrySet()) {
            file.add(Measure.newBuilder()
                    .setSecond(Measure.Second.newBuilder()
                            .setNumber(each.getKey())
                            .setTally(each.getValue().stored().toByteString()))
                    .build());
        }
        seconds.clear();
        file.flush();
    }
}
