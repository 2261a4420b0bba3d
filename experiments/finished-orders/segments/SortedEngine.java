package larkspur.storage;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import larkspur.platform.Disk;

/**
 * Append-only segments under the real engine's name, so that the same benchmarks run on it. Each row names its prefix's previous
 * row, and two hash tables find rows by key and by prefix. It has no compression, checksums, deletes, ranges or recovery.
 */
public final class SortedEngine implements Database.Engine {
    private final Disk disk;

    public SortedEngine(Disk disk, Executor unused) {
        this.disk = disk;
    }

    @Override
    public Database open(String folder, Runnable onDamage) {
        return new Segments(disk.open(folder + "/all.sst"));
    }

    @Override
    public void verify(String folder, Runnable onDamage) {
        throw new UnsupportedOperationException();
    }

    /** From a 32-bit hash to the place of the latest row that has it. */
    private static final class Index {
        long[] cells = new long[1 << 16];
        int size;

        int cellOf(int hash) {
            int cell = hash & cells.length - 1;
            while (cells[cell] != 0 && (int) (cells[cell] >> 32) != hash) {
                cell = cell + 1 & cells.length - 1;
            }
            return cell;
        }

        int get(int hash) {
            return (int) cells[cellOf(hash)];
        }

        int put(int hash, int place) {
            if (size > cells.length / 4 * 3) {
                long[] old = cells;
                cells = new long[2 * old.length];
                Arrays.stream(old).filter(cell -> cell != 0).forEach(cell -> cells[cellOf((int) (cell >> 32))] = cell);
            }
            int cell = cellOf(hash);
            int earlier = (int) cells[cell];
            size += earlier == 0 ? 1 : 0;
            cells[cell] = (long) hash << 32 | place;
            return earlier;
        }
    }

    private static final class Segments implements Database {
        private static final int MOST_ROW_BYTES = 320;

        private final Disk.File file;
        private final Index keys = new Index();
        private final Index prefixes = new Index();
        private final ByteBuffer out = ByteBuffer.allocate(128 << 10);
        private int written = 1;
        private Position checkpoint = Position.START;

        private record Row(int earlier, Key key, ByteString value) {}

        Segments(Disk.File file) {
            this.file = file;
        }

        private Row read(int place) {
            ByteBuffer in = ByteBuffer.wrap(file.read(place, Math.min(MOST_ROW_BYTES, written - place)));
            int earlier = in.getInt();
            byte[] key = new byte[in.get()];
            in.get(key);
            return new Row(earlier, new Key(key), ByteString.copyFrom(in, in.getShort()));
        }

        @Override
        public ByteString get(Key key) {
            if (key.table() == 'o') {
                return chain(key).get(key);
            }
            int place = keys.get(key.hashCode());
            Row row = place == 0 ? null : read(place);
            return row != null && row.key.equals(key) ? row.value : null;
        }

        /** A page's worth of the prefix's latest rows. */
        private TreeMap<Key, ByteString> chain(Key key) {
            TreeMap<Key, ByteString> rows = new TreeMap<>();
            for (int place = prefixes.get(key.prefixHash()); place != 0 && rows.size() <= SaleOrders.PAGE; ) {
                Row row = read(place);
                rows.putIfAbsent(row.key, row.value);
                place = row.earlier;
            }
            return rows;
        }

        @Override
        public Cursor cursor(Key from, Key to) {
            var rows = chain(from).subMap(from, true, to, false);
            return new Cursor() {
                Key at;

                @Override
                public Key seek(Key key) {
                    return at = rows.ceilingKey(key);
                }

                @Override
                public Key next() {
                    return at = rows.higherKey(at);
                }

                @Override
                public ByteString value() {
                    return rows.get(at);
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void write(Stream<Effect> effects, Position position) {
            effects.forEachOrdered(effect -> {
                if (out.remaining() < MOST_ROW_BYTES) {
                    flush();
                }
                Key key = effect.key();
                int place = written + out.position();
                out.putInt(key.table() == 'o' ? prefixes.put(key.prefixHash(), place) : keys.put(key.hashCode(), place));
                effect.value().copyTo(out.put((byte) key.bytes().length).put(key.bytes()).putShort((short) effect.value().size()));
            });
            flush();
            file.sync();
            checkpoint = position;
        }

        private void flush() {
            int length = out.position();
            file.write(written, out.flip());
            written += length;
            out.clear();
        }

        @Override
        public Position checkpoint() {
            return checkpoint;
        }

        @Override
        public void export(String folder) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {
            System.out.println("The index took " + 8L * (keys.cells.length + prefixes.cells.length) + " bytes");
            file.close();
        }
    }
}
