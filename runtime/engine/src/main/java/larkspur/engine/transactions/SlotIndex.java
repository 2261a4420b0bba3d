package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds slots by their keys. Most reads are of orders that have left their slots, and a {@code HashMap} would fetch other orders' nodes
 * from memory to learn that. Here it takes one line of hashes, and a slot costs the collector no node.
 */
final class SlotIndex {
    /** 2^32 divided by the golden ratio. The top bits of a product with it depend on all bits of the other factor. */
    private static final int SPREAD = 0x9E3779B9;

    private static final int FREE = 0;

    /** Probed linearly, and never over half full. */
    private int[] hashes = new int[16];

    private @Nullable Slot[] slots = new Slot[hashes.length];
    private int size;

    @Nullable
    Slot get(ByteString key) {
        int hash = hashOf(key);
        for (int place = homeOf(hash); hashes[place] != FREE; place = wrap(place + 1)) {
            if (hashes[place] == hash
                    && Objects.requireNonNull(slots[place]).key().equals(key)) {
                return slots[place];
            }
        }
        return null;
    }

    /** No slot with its key may be here. */
    void add(Slot slot) {
        if (++size > hashes.length / 2) {
            List<Slot> all = all();
            hashes = new int[2 * hashes.length];
            slots = new Slot[hashes.length];
            all.forEach(this::place);
        }
        slot.hash = hashOf(slot.key());
        place(slot);
    }

    /** The slot must be here. */
    void remove(Slot slot) {
        int hole = homeOf(slot.hash);
        while (!slot.equals(Objects.requireNonNull(slots[hole], "the slot is not listed"))) {
            hole = wrap(hole + 1);
        }
        // A probe stops at a free place, so the slots behind the hole that belong at or before it move up.
        for (int next = wrap(hole + 1); hashes[next] != FREE; next = wrap(next + 1)) {
            if (wrap(next - homeOf(hashes[next])) >= wrap(next - hole)) {
                hashes[hole] = hashes[next];
                slots[hole] = slots[next];
                hole = next;
            }
        }
        hashes[hole] = FREE;
        slots[hole] = null;
        size--;
    }

    List<Slot> all() {
        return Arrays.stream(slots).filter(Objects::nonNull).toList();
    }

    private void place(Slot slot) {
        int place = homeOf(slot.hash);
        while (hashes[place] != FREE) {
            place = wrap(place + 1);
        }
        hashes[place] = slot.hash;
        slots[place] = slot;
    }

    private static int hashOf(ByteString key) {
        int end = 0;
        for (int size = key.size(), at = Math.max(0, size - Integer.BYTES); at < size; at++) {
            end = end << Byte.SIZE | Byte.toUnsignedInt(key.byteAt(at));
        }
        return end * SPREAD | 1;
    }

    private int homeOf(int hash) {
        return hash >>> Integer.numberOfLeadingZeros(hashes.length - 1);
    }

    private int wrap(int place) {
        return place & (hashes.length - 1);
    }
}
