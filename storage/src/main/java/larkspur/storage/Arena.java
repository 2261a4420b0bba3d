package larkspur.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Blocks of one growing array, named by offsets above zero. A freed block waits for the next of about its size. */
final class Arena {
    private static final int STEP_BYTES = 32;
    private static final int LARGEST_STEPPED_BYTES = 1024;
    private static final int STEPPED_CLASSES = LARGEST_STEPPED_BYTES / STEP_BYTES;

    /** The first free block of each size. Each free block starts with the offset of the next. */
    private final int[] free = new int[STEPPED_CLASSES + Integer.SIZE];

    private byte[] bytes = new byte[LARGEST_STEPPED_BYTES];
    private ByteBuffer view = ByteBuffer.wrap(bytes);
    private int end = STEP_BYTES;

    /** Valid until the next allocation. */
    byte[] bytes() {
        return bytes;
    }

    int getInt(int offset) {
        return view.getInt(offset);
    }

    void putInt(int offset, int value) {
        view.putInt(offset, value);
    }

    int allocate(int size) {
        int block = free[sizeClass(size)];
        if (block != 0) {
            free[sizeClass(size)] = getInt(block);
            return block;
        }
        block = end;
        end = Math.addExact(end, blockBytes(size));
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.addExact(end, end / 2));
            view = ByteBuffer.wrap(bytes);
        }
        return block;
    }

    void free(int block, int size) {
        putInt(block, free[sizeClass(size)]);
        free[sizeClass(size)] = block;
    }

    /** Small sizes round up to a step, and large ones to a power of two. */
    static int blockBytes(int size) {
        return size <= LARGEST_STEPPED_BYTES
                ? Math.ceilDiv(size, STEP_BYTES) * STEP_BYTES
                : Integer.highestOneBit(size - 1) << 1;
    }

    private static int sizeClass(int size) {
        return size <= LARGEST_STEPPED_BYTES
                ? (size - 1) / STEP_BYTES
                : STEPPED_CLASSES + Integer.numberOfTrailingZeros(blockBytes(size));
    }
}
