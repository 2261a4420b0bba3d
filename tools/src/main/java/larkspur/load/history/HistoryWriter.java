package larkspur.load.history;

import com.google.protobuf.MessageLite;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.v1.BudgetReading;
import larkspur.load.v1.ClockOffset;
import larkspur.load.v1.Event;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Run;

/** Writes one run's {@link History}. Any thread may call it. */
public final class HistoryWriter implements Closeable {
    private static final DateTimeFormatter FOLDER_TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-").withZone(ZoneOffset.UTC);

    private final Path folder;
    private final Blocks events;
    private final Blocks clocks;
    private final Blocks budgets;
    private final List<Blocks> partitions = new ArrayList<>();

    /** Makes a new folder under {@code historyDir}, which its owner alone can read: it holds payment tokens. */
    public HistoryWriter(Path historyDir, Run run) throws IOException {
        Instant started = Instant.EPOCH.plus(run.getStartedMicros(), ChronoUnit.MICROS);
        folder = Files.createTempDirectory(Files.createDirectories(historyDir), FOLDER_TIME.format(started));
        events = new Blocks(folder.resolve(History.EVENTS_FILE));
        clocks = new Blocks(folder.resolve(History.CLOCKS_FILE));
        budgets = new Blocks(folder.resolve(History.BUDGETS_FILE));
        for (int partition = 0; partition < History.PARTITIONS; partition++) {
            partitions.add(new Blocks(History.partitionFile(folder, partition)));
        }
        // The header appears last and whole, so a folder that has one has all its files.
        Path draft = folder.resolve(History.RUN_FILE + ".new");
        try (Blocks header = new Blocks(draft)) {
            header.add(run);
        }
        Files.move(draft, folder.resolve(History.RUN_FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    public Path folder() {
        return folder;
    }

    /** Buffers the exchange until the next flush. */
    public void add(Exchange exchange) {
        buffer(partitions.get(History.partitionOf(exchange.getCustomer())), exchange);
    }

    /** Buffers the measurement until the next flush. */
    public void add(ClockOffset offset) {
        buffer(clocks, offset);
    }

    /** Buffers the reading until the next flush. */
    public void add(BudgetReading reading) {
        buffer(budgets, reading);
    }

    /** Writes the event at once, after every exchange so far. */
    public void add(Event event) throws IOException {
        flush();
        events.add(event);
        events.flush();
    }

    /** What has been flushed survives the death of the process. */
    public void flush() throws IOException {
        clocks.flush();
        budgets.flush();
        for (Blocks partition : partitions) {
            partition.flush();
        }
    }

    @Override
    public void close() throws IOException {
        for (Blocks partition : partitions) {
            partition.close();
        }
        clocks.close();
        budgets.close();
        events.close();
    }

    private static void buffer(Blocks file, MessageLite record) {
        try {
            file.add(record);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
