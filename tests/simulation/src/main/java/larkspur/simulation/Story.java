package larkspur.simulation;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import larkspur.load.history.Micros;
import larkspur.platform.Loop;

/** The true time, and what was done to the cluster when. */
final class Story {
    /** On the hour, so that a time reads as minutes and seconds into the run. */
    static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

    private record Line(long micros, Supplier<String> text) {}

    private final Loop loop;
    private final String prefix;
    private final List<Line> lines;
    private final SortedMap<String, Long> counts;

    Story(Loop loop) {
        this(loop, "", new ArrayList<>(), new TreeMap<>());
    }

    private Story(Loop loop, String prefix, List<Line> lines, SortedMap<String, Long> counts) {
        this.loop = loop;
        this.prefix = prefix;
        this.lines = lines;
        this.counts = counts;
    }

    /** The same story, for a teller whose lines need to be told apart. */
    Story toldBy(String teller) {
        return new Story(loop, teller + ": ", lines, counts);
    }

    Instant now() {
        return START.plusNanos(loop.nanoTime());
    }

    long micros() {
        return Micros.of(now());
    }

    void tell(String text) {
        tell(micros(), () -> text);
    }

    void tell(long micros, Supplier<String> text) {
        lines.add(new Line(micros, () -> prefix + text.get()));
    }

    /** Tallies something that happened, so that a sweep can show what its seeds reached. */
    void count(String what, long times) {
        counts.merge(what, times, Long::sum);
    }

    SortedMap<String, Long> counts() {
        return counts;
    }

    List<String> lines() {
        return lines.stream()
                .sorted(Comparator.comparingLong(Line::micros))
                .map(line -> String.format(
                        Locale.ROOT, "%10.6f  %s", (line.micros - Micros.of(START)) / 1e6, line.text.get()))
                .toList();
    }
}
