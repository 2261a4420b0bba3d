package larkspur.load.history;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.load.Part;
import larkspur.load.v1.BudgetReading;
import larkspur.load.v1.ClockOffset;
import larkspur.load.v1.Event;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.FaultRecord;
import larkspur.load.v1.Run;
import larkspur.platform.Buckets;

/**
 * One run's history, in a folder of its own. Exchanges are split by customer, in the same way for every run, so a checker
 * can hold one partition of all the runs at a time.
 */
public record History(Path folder, Run run, List<Event> events) {
    public static final int PARTITIONS = 64;

    static final String RUN_FILE = "run.bin";
    static final String EVENTS_FILE = "events.bin";
    static final String CLOCKS_FILE = "clocks.bin";
    static final String BUDGETS_FILE = "budgets.bin";
    static final String FAULTS_FILE = "faults.bin";

    public History {
        events = List.copyOf(events);
    }

    public static int partitionOf(String customer) {
        return Buckets.shardOf(Buckets.of(customer), PARTITIONS);
    }

    /** The runs under the folder, oldest first; none if it doesn't exist. */
    public static List<History> all(Path historyDir) throws IOException {
        if (!Files.isDirectory(historyDir)) {
            return List.of();
        }
        List<History> histories = new ArrayList<>();
        try (Stream<Path> folders = Files.list(historyDir)) {
            for (Path folder : folders.sorted().toList()) {
                if (Files.exists(folder.resolve(RUN_FILE))) {
                    histories.add(open(folder));
                }
            }
        }
        return histories;
    }

    public static History open(Path folder) throws IOException {
        List<Run> runs = new ArrayList<>();
        Blocks.read(folder.resolve(RUN_FILE), Run.parser(), runs::add);
        if (runs.isEmpty()) {
            throw new IOException(folder.resolve(RUN_FILE) + " is empty");
        }
        List<Event> events = new ArrayList<>();
        Blocks.read(folder.resolve(EVENTS_FILE), Event.parser(), events::add);
        return new History(folder, runs.getFirst(), events);
    }

    /**
     * False if the load was killed or still runs. Then its last few seconds of requests may be missing, and the cluster
     * may hold orders that the history doesn't name.
     */
    public boolean finished() {
        return events.stream().anyMatch(event -> event.getKind() == Event.Kind.FINISHED);
    }

    /** The customers that this load served. Other processes served the rest of its sale. */
    public Part part() {
        return run.getParts() == 0 ? Part.WHOLE : new Part(run.getPart(), run.getParts());
    }

    /** In the order in which they were measured. Release 0.1.0 recorded none. */
    public List<ClockOffset> clockOffsets() throws IOException {
        return readIfThere(CLOCKS_FILE, ClockOffset.parser());
    }

    /** One from before the first order and one from the end, if a node answered then. */
    public List<BudgetReading> budgetReadings() throws IOException {
        return readIfThere(BUDGETS_FILE, BudgetReading.parser());
    }

    /** Empty unless a program that injected all the faults has kept a {@link FaultLog}. */
    public Optional<FaultRecord> faults() throws IOException {
        return readIfThere(FAULTS_FILE, FaultRecord.parser()).stream().findFirst();
    }

    /** Streams a partition's exchanges, roughly in the order in which they ended. Any thread may call it. */
    public void read(int partition, Consumer<? super Exchange> each) throws IOException {
        Blocks.read(partitionFile(folder, partition), Exchange.parser(), each);
    }

    /** Likewise, but leaves each as its bytes, for a caller that only sorts them. */
    public void readEncoded(int partition, Consumer<byte[]> each) throws IOException {
        Blocks.forEach(partitionFile(folder, partition), records -> each.accept(records.readByteArray()));
    }

    /** Earlier releases wrote fewer files. */
    private <T extends MessageLite> List<T> readIfThere(String file, Parser<T> parser) throws IOException {
        List<T> records = new ArrayList<>();
        if (Files.exists(folder.resolve(file))) {
            Blocks.read(folder.resolve(file), parser, records::add);
        }
        return records;
    }

    static Path partitionFile(Path folder, int partition) {
        return folder.resolve("exchanges-%02d.bin".formatted(partition));
    }
}
