package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.storage.Effect.Kind;
import org.jspecify.annotations.Nullable;

/**
 * A hash map from keys to their latest effects, held in two arrays. Rows live for seconds, which is just long enough to be
 * copied and promoted, so as objects they cost the collector a quarter of the core and pauses of 60 ms.
 */
final class RowMap {
    private static final List<Kind> KINDS = List.of(Kind.values());

    // The fields of a row's block, which its key and value follow.
    private static final int STAMP = 0;
    private static final int KEY_LENGTH = 4;
    private static final int VALUE_LENGTH = 8;
    private static final int KIND = 12;
    private static final int KEY = 13;

    private final Arena arena = new Arena();
    /** A key's hash in the high half and its block in the low, or zero. Probed linearly, and never over half full. */
    private long[] slots = new long[8];

    private int size;
    private long blockBytes;

    boolean isEmpty() {
        return size == 0;
    }

    /** Leaves out free blocks, so that it does not depend on the order of slots. */
    long heapBytes() {
        return blockBytes + 3L * Long.BYTES * size;
    }

    @Nullable
    Kind kind(Key key) {
        int block = blockOf(key);
        return block == 0 ? null : kindAt(block);
    }

    @Nullable
    Effect get(Key key) {
        int block = blockOf(key);
        return block == 0 ? null : effectAt(block, key);
    }

    boolean hasStamp(Key key, int stamp) {
        int block = blockOf(key);
        return block != 0 && arena.getInt(block + STAMP) == stamp;
    }

    /** Returns whether the key is new. */
    boolean put(Effect effect, int stamp) {
        int slot = slotOf(effect.key());
        boolean isNew = slots[slot] == 0;
        if (!isNew) {
            free((int) slots[slot]);
        }
        slots[slot] = (long) effect.key().hashCode() << Integer.SIZE | store(effect, stamp);
        if (isNew && ++size > slots.length / 2) {
            grow();
        }
        return isNew;
    }

    /** The key must be here. */
    void remove(Key key) {
        int hole = slotOf(key);
        if (slots[hole] == 0) {
            throw new IllegalStateException("A row that is not in memory was removed");
        }
        free((int) slots[hole]);
        size--;
        // Moves back each later row of the run that a probe would otherwise no longer reach.
        for (int slot = wrap(hole + 1); slots[slot] != 0; slot = wrap(slot + 1)) {
            if (wrap(slot - hashIn(slots[slot])) >= wrap(slot - hole)) {
                slots[hole] = slots[slot];
                hole = slot;
            }
        }
        slots[hole] = 0;
    }

    List<Key> keys() {
        return blocks().mapToObj(this::keyAt).toList();
    }

    List<Effect> effects() {
        return blocks().mapToObj(block -> effectAt(block, keyAt(block))).toList();
    }

    private IntStream blocks() {
        return Arrays.stream(slots).filter(slot -> slot != 0).mapToInt(slot -> (int) slot);
    }

    private int blockOf(Key key) {
        return (int) slots[slotOf(key)];
    }

    /** The key's slot, or the empty one where it would go. */
    private int slotOf(Key key) {
        int slot = wrap(key.hashCode());
        while (slots[slot] != 0 && !(hashIn(slots[slot]) == key.hashCode() && holds((int) slots[slot], key))) {
            slot = wrap(slot + 1);
        }
        return slot;
    }

    private boolean holds(int block, Key key) {
        return Arrays.equals(arena.bytes(), block + KEY, valueOffset(block), key.bytes(), 0, key.bytes().length);
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (long row : old) {
            if (row != 0) {
                int slot = wrap(hashIn(row));
                while (slots[slot] != 0) {
                    slot = wrap(slot + 1);
                }
                slots[slot] = row;
            }
        }
    }

    private int wrap(int slot) {
        return slot & (slots.length - 1);
    }

    private static int hashIn(long slot) {
        return (int) (slot >> Integer.SIZE);
    }

    private int store(Effect effect, int stamp) {
        byte[] key = effect.key().bytes();
        int block = arena.allocate(KEY + effect.sizeBytes());
        blockBytes += Arena.blockBytes(KEY + effect.sizeBytes());
        arena.putInt(block + STAMP, stamp);
        arena.putInt(block + KEY_LENGTH, key.length);
        arena.putInt(block + VALUE_LENGTH, effect.value().size());
        arena.bytes()[block + KIND] = (byte) KINDS.indexOf(effect.kind());
        System.arraycopy(key, 0, arena.bytes(), block + KEY, key.length);
        effect.value().copyTo(arena.bytes(), block + KEY + key.length);
        return block;
    }

    private void free(int block) {
        int bytes = valueOffset(block) - block + arena.getInt(block + VALUE_LENGTH);
        blockBytes -= Arena.blockBytes(bytes);
        arena.free(block, bytes);
    }

    private Kind kindAt(int block) {
        return KINDS.get(arena.bytes()[block + KIND]);
    }

    private Key keyAt(int block) {
        return new Key(Arrays.copyOfRange(arena.bytes(), block + KEY, valueOffset(block)));
    }

    private Effect effectAt(int block, Key key) {
        ByteString value = ByteString.copyFrom(arena.bytes(), valueOffset(block), arena.getInt(block + VALUE_LENGTH));
        return new Effect(kindAt(block), key, value);
    }

    private int valueOffset(int block) {
        return block + KEY + arena.getInt(block + KEY_LENGTH);
    }
}
