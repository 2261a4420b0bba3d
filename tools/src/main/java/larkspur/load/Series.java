package larkspur.load;

import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import larkspur.load.Tally.Kind;
import org.jspecify.annotations.Nullable;

/** A CSV file with a row for each second. */
final class Series implements Closeable {
    private record Column(String name, Function<Tally, @Nullable Object> cell) {}

    private static final List<Column> COLUMNS = List.of(
            count(Tally.OFFERED),
            count(Tally.ACCEPTED),
            new Column("refused", Tally::refused),
            count(Tally.UNKNOWN),
            count(Tally.ERRORS),
            latency(Kind.ACCEPT, "p99", 99),
            latency(Kind.READ, "p99", 99),
            latency(Kind.LIST, "p99", 99),
            latency(Kind.SETTLE_OVERHEAD, "p99", 99),
            latency(Kind.SEND_LAG, "p99", 99),
            latency(Kind.ACCEPT, "p50", 50),
            latency(Kind.ACCEPT, "max", 100),
            count(Tally.SETTLED),
            count(Tally.RETRIED),
            count(Tally.FAILED_AFTER_ONE_RETRY),
            count(Tally.NOT_PLACED));

    private final Writer file;

    Series(Path path) throws IOException {
        file = Files.newBufferedWriter(path);
        row("second", Column::name);
    }

    void add(int second, Tally tally) throws IOException {
        row(second, column -> Objects.toString(column.cell().apply(tally), ""));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void row(Object first, Function<Column, String> cell) throws IOException {
        file.write(COLUMNS.stream().map(cell).collect(Collectors.joining(",", first + ",", "\n")));
        file.flush();
    }

    private static Column count(String name) {
        return new Column(name, tally -> tally.get(name));
    }

    private static Column latency(Kind kind, String name, double percentile) {
        return new Column(kind.word() + "_" + name + "_ms", tally -> tally.millis(kind, percentile));
    }
}
