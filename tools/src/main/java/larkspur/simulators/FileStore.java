package larkspur.simulators;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import larkspur.platform.Loop;
import larkspur.platform.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * A store in one file that only grows. Few rows are ever replaced or read in order, so nothing is sorted or written twice. The price is an
 * index in memory, which each start builds by reading the whole file. A thread of its own encodes and writes the batches.
 */
final class FileStore implements Store, AutoCloseable {
    static final String FILE = "books";
    /** One line may hold a basket of 256 KiB, and the server closes a connection that ties up too much. */
    private static final int ENOUGH_LEDGER_BYTES = 4 << 20;

    /** Otherwise the system writes half a minute's batches at once, and nodes on the same disk wait for their syncs. */
    private static final long BYTES_BETWEEN_SYNCS = 2 << 20;

    private interface Work {
        void run() throws IOException;
    }

    private final Loop loop;
    private final BlockFile file;
    private final BlockIndex index = new BlockIndex();
    private final ExecutorService writer = thread("ledger-writer");
    private final ExecutorService syncer = thread("ledger-syncer");

    FileStore(Path folder, Loop loop) throws IOException {
        this.loop = loop;
        if (!folder.toFile().mkdirs() && !Files.isDirectory(folder)) {
            throw new IOException("it is not a folder, and can't be made one");
        }
        PrivateFiles.restrictContents(folder, FILE + "(\\.new)?|" + RocksFolder.NAMES);
        RocksFolder.convert(folder, folder.resolve(FILE));
        file = new BlockFile(folder.resolve(FILE));
        try {
            file.recover(index::add);
        } catch (IOException failure) {
            file.close();
            throw failure;
        }
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        if (table == Table.KEYS) {
            for (int block : index.blocksOfKey(key).descendingSet()) {
                List<byte[]> values = valuesIn(block, table, key);
                if (!values.isEmpty()) {
                    return values.getLast();
                }
            }
            return null;
        }
        if (table == Table.ORDERS) {
            ByteArrayOutputStream all = new ByteArrayOutputStream();
            index.blocksOfOrder(key)
                    .forEach(block -> valuesIn(block, table, key).forEach(all::writeBytes));
            return all.size() == 0 ? null : all.toByteArray();
        }
        List<Row> next = scan(table, key, 1);
        return !next.isEmpty() && Arrays.equals(next.getFirst().key(), key)
                ? next.getFirst().value()
                : null;
    }

    private List<byte[]> valuesIn(int block, Table table, byte[] key) {
        List<byte[]> values = new ArrayList<>();
        for (RowBlock.Cursor row = read(block); row.nextOf(table); ) {
            if (row.compareKeyTo(key) == 0) {
                values.add(row.value());
            }
        }
        return values;
    }

    @Override
    public List<Row> scan(Table table, byte[] from, int limit) {
        return switch (table) {
            case LEDGER -> scanLedger(from, limit);
            case POSITIONS -> scanPositions(from, limit);
            default -> index.scanSmallTable(table, from, limit);
        };
    }

    private List<Row> scanLedger(byte[] from, int limit) {
        List<Row> found = new ArrayList<>();
        int block = index.blockOfLine(ByteBuffer.wrap(from).getLong());
        int bytes = 0;
        for (; block < index.blocks() && found.size() < limit; block++) {
            for (RowBlock.Cursor row = read(block); found.size() < limit && row.nextOf(Table.LEDGER); ) {
                if (row.compareKeyTo(from) >= 0) {
                    found.add(new Row(row.key(), row.value()));
                    bytes += found.getLast().value().length;
                    if (bytes >= ENOUGH_LEDGER_BYTES) {
                        return found;
                    }
                }
            }
        }
        return found;
    }

    private List<Row> scanPositions(byte[] from, int limit) {
        NavigableMap<String, Row> found = new TreeMap<>();
        for (PositionIndex.Run run : index.positionsFrom(from)) {
            if (found.size() == limit && found.lastKey().compareTo(run.lowest()) < 0) {
                break;
            }
            for (int block = run.firstBlock(); block <= run.lastBlock(); block++) {
                for (RowBlock.Cursor row = read(block); row.nextOf(Table.POSITIONS); ) {
                    if (row.compareKeyTo(from) >= 0) {
                        byte[] key = row.key();
                        found.put(PositionIndex.text(key), new Row(key, row.value()));
                    }
                }
            }
            while (found.size() > limit) {
                found.pollLastEntry();
            }
        }
        return List.copyOf(found.values());
    }

    private RowBlock.Cursor read(int block) {
        RowBlock atHand = index.atHand(block);
        try {
            return (atHand != null ? atHand : file.read(index.startOf(block), index.startOf(block + 1))).cursor();
        } catch (IOException failure) {
            throw broken(failure);
        }
    }

    @Override
    public void write(Batch batch, Runnable done) {
        runOn(writer, () -> {
            long syncsDue = file.sizeBytes() / BYTES_BETWEEN_SYNCS;
            index.add(file.append(RowBlock.of(batch)));
            if (file.sizeBytes() / BYTES_BETWEEN_SYNCS > syncsDue) {
                runOn(syncer, file::sync);
            }
            loop.execute(done);
        });
    }

    private void runOn(ExecutorService thread, Work work) {
        thread.execute(() -> {
            try {
                work.run();
            } catch (IOException | RuntimeException failure) {
                // The loop halts on it: a provider that can't keep its ledger must not answer.
                loop.execute(() -> {
                    throw broken(failure);
                });
            }
        });
    }

    /** Call it once the loop has ended. */
    @Override
    public void close() {
        writer.close();
        syncer.close();
        try {
            file.close();
        } catch (IOException failure) {
            throw broken(failure);
        }
    }

    private static ExecutorService thread(String name) {
        return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    }

    private static IllegalStateException broken(Exception cause) {
        return new IllegalStateException("The simulator's store failed", cause);
    }
}
