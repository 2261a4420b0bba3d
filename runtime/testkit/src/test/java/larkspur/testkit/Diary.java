package larkspur.testkit;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.nio.ByteBuffer;
import java.util.Map;
import larkspur.spi.SealedTable;
import larkspur.spi.Table;
import larkspur.storage.Sealing;

/**
 * Two tables to seal, shaped like orders and their keys. An entry's key is its writer and its inverted minute, and a ticket's key is any
 * number. A row's first byte is its state, and its next four are a ticket's minute, or how many minutes before its key an entry was written.
 */
final class Diary {
    static final int ENTRIES = 1;
    static final int TICKETS = 2;
    static final int UNSEALED = 3;
    static final byte OPEN = 0;
    static final byte FINISHED = 1;
    static final byte ERASED = 2;
    static final long MINUTE = 60_000;

    private static final Table<Empty> ANY = new Table<>('a', Empty.getDefaultInstance());

    private Diary() {}

    static Sealing sealing(long cutBytes, int fileBytes) {
        return new Sealing(Map.of(ENTRIES, new Entries(), TICKETS, new Tickets()), cutBytes, 3, fileBytes);
    }

    static ByteString writer(int writer) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(5).put((byte) ENTRIES).putInt(writer * 1000).flip());
    }

    static ByteString afterWriter(int writer) {
        return writer(writer).concat(ByteString.copyFrom(new byte[] {-1, -1, -1, -1, -1}));
    }

    static ByteString entry(int writer, int minute) {
        return writer(writer).concat(number(~minute));
    }

    static ByteString keyIn(int table, int number) {
        return ByteString.copyFrom(new byte[] {(byte) table, 0, 0}).concat(number(number));
    }

    static ByteString row(byte state, int minutes, byte[] text) {
        return ByteString.copyFrom(new byte[] {state}).concat(number(minutes)).concat(ByteString.copyFrom(text));
    }

    static long millisIn(ByteString row) {
        return row.substring(1).asReadOnlyByteBuffer().getInt() * MINUTE;
    }

    static long millisOfEntry(ByteString key) {
        return ~key.substring(key.size() - Integer.BYTES).asReadOnlyByteBuffer().getInt() * MINUTE;
    }

    private static ByteString number(int number) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Integer.BYTES).putInt(number).flip());
    }

    private static final class Entries implements SealedTable.Listed {
        @Override
        public Table<?> table() {
            return ANY;
        }

        @Override
        public Facts examine(ByteString key, ByteString row) {
            return new Facts(
                    row.byteAt(0) != OPEN, row.byteAt(0) == ERASED, millisOf(key) - millisIn(row), millisOf(key));
        }

        @Override
        public long millisOf(ByteString key) {
            return millisOfEntry(key);
        }

        @Override
        public ByteString firstKey(ByteString from, ByteString to, long latestMillis) {
            return from.substring(0, Integer.BYTES).concat(number(~(int) (latestMillis / MINUTE)));
        }
    }

    private static final class Tickets implements SealedTable {
        @Override
        public Table<?> table() {
            return ANY;
        }

        @Override
        public Facts examine(ByteString key, ByteString row) {
            return new Facts(row.byteAt(0) != OPEN, row.byteAt(0) == ERASED, millisIn(row), millisIn(row));
        }
    }
}
