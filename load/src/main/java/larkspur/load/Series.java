package larkspur.load;

import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A CSV file with a row for each second of the run. */
final class Series implements Closeable {
    private final Writer file;
    private long second;
    private Progress last = new Progress(0, false, 0, 0, 0, 0, 0, 0, null, null, null);

    Series(Path folder) throws IOException {
        file = Files.newBufferedWriter(folder.resolve("series.csv"));
        file.write("second,offered,accepted,refused,unknown,errors,accept_p99_ms,read_p99_ms,list_p99_ms\n");
    }

    void add(Progress now) throws IOException {
        file.write(Stream.of(
                        ++second,
                        rise(now, Progress::offered),
                        rise(now, Progress::accepted),
                        rise(now, Progress::refused),
                        rise(now, Progress::unknown),
                        rise(now, Progress::errors),
                        now.acceptP99Ms(),
                        now.readP99Ms(),
                        now.listP99Ms())
                .map(cell -> Objects.toString(cell, ""))
                .collect(Collectors.joining(",", "", "\n")));
        file.flush();
        last = now;
    }

    private long rise(Progress now, ToLongFunction<Progress> count) {
        return count.applyAsLong(now) - count.applyAsLong(last);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
