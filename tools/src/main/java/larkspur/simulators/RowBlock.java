package larkspur.simulators;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import larkspur.simulators.Store.Table;

/** A few KiB of rows, in the order in which they were written. A row is its table's number, two lengths, its key and its value. */
@SuppressWarnings("ArrayRecordComponent")
record RowBlock(byte[] bytes, int length) {
    /** A read decompresses a whole block, and smaller ones compress worse. */
    private static final int USUAL_BYTES = 8 << 10;

    private static final int ROW_HEADER_BYTES = 1 + 2 * Integer.BYTES;
    private static final List<Table> TABLES = List.of(Table.values());

    static List<RowBlock> of(Store.Batch batch) {
        Packer packer = new Packer();
        batch.writeTo(packer);
        packer.endBlock();
        return packer.blocks;
    }

    Cursor cursor() {
        return new Cursor(bytes, length);
    }

    private static final class Packer implements Store.Sink {
        final List<RowBlock> blocks = new ArrayList<>();
        private ByteBuffer open = ByteBuffer.allocate(0);

        @Override
        @SuppressWarnings("EnumOrdinal") // The order of the tables is part of the stored format.
        public void put(Table table, byte[] key, byte[] value) {
            int size = ROW_HEADER_BYTES + key.length + value.length;
            if (size > open.remaining()) {
                endBlock();
                open = ByteBuffer.allocate(Math.max(USUAL_BYTES, size));
            }
            open.put((byte) table.ordinal())
                    .putInt(key.length)
                    .putInt(value.length)
                    .put(key)
                    .put(value);
        }

        @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
        void endBlock() {
            if (open.position() > 0) {
                blocks.add(new RowBlock(open.array(), open.position()));
            }
        }
    }

    /** Steps through the rows where they lie. */
    static final class Cursor {
        private final byte[] bytes;
        private final ByteBuffer rest;
        private int keyAt;
        private int valueAt;

        private Cursor(byte[] bytes, int length) {
            this.bytes = bytes;
            this.rest = ByteBuffer.wrap(bytes, 0, length);
        }

        boolean next() {
            if (!rest.hasRemaining()) {
                return false;
            }
            keyAt = rest.position() + ROW_HEADER_BYTES;
            valueAt = keyAt + rest.getInt(keyAt - 2 * Integer.BYTES);
            rest.position(valueAt + rest.getInt(keyAt - Integer.BYTES));
            return true;
        }

        boolean nextOf(Table wanted) {
            while (next()) {
                if (table() == wanted) {
                    return true;
                }
            }
            return false;
        }

        Table table() {
            return TABLES.get(bytes[keyAt - ROW_HEADER_BYTES]);
        }

        int compareKeyTo(byte[] other) {
            return Arrays.compareUnsigned(bytes, keyAt, valueAt, other, 0, other.length);
        }

        byte[] key() {
            return Arrays.copyOfRange(bytes, keyAt, valueAt);
        }

        byte[] value() {
            return Arrays.copyOfRange(bytes, valueAt, rest.position());
        }
    }
}
