package larkspur.storage;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.ref.Cleaner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import larkspur.platform.Descriptors;
import org.jspecify.annotations.Nullable;

/**
 * The memory for the indexes of all of a node's sorted files. It lies outside the heap, is taken only as it is needed, and never passes
 * its budget. Small files keep their whole indexes in a part of it. The rest holds pages of any other index, and replaces them by the
 * clock algorithm. See journal/index-cache.md.
 *
 * <p>A reader takes no lock. Each index has a table with a <i>ticket</i> for each cached page, which names a slot and is never issued
 * twice. The reader takes the ticket, reads the slot, and trusts what it has read only if the table still has that ticket.
 */
public final class IndexCache {
    /** What a node with 4 GiB gets. */
    public static final long USUAL_BYTES = 480L << 20;

    static final int PAGE_BYTES = 4096;
    static final long NO_TICKET = 0;

    private static final int PARTS_FOR_WHOLE_INDEXES = 8;
    private static final int SLOTS_IN_A_CHUNK = 256;
    private static final int SLOT_BITS = 24;
    private static final Cleaner CLEANER = Cleaner.create();

    private record Holder(AtomicLongArray tickets, int page) {}

    private final java.lang.foreign.Arena memory = java.lang.foreign.Arena.ofShared();
    private final long mostWholeBytes;
    private final int mostSlots;
    private final MemorySegment[] chunks;

    /** By chunk and slot, whether it has been read since the clock's hand last passed. A lost write costs only a miss. */
    private final boolean[][] used;

    private final List<@Nullable Holder> holders = new ArrayList<>();
    private final Deque<Integer> freeSlots = new ArrayDeque<>();
    private long wholeBytes;
    private long issued;
    private int hand;

    /** A paged index reads through its file, so whoever opens a sealed file needs both. */
    final OpenFiles sealedFiles = new OpenFiles(Descriptors.forSealedFiles());

    final RecentBlocks recentBlocks = new RecentBlocks();

    public IndexCache(long budgetBytes) {
        mostWholeBytes = budgetBytes / PARTS_FOR_WHOLE_INDEXES;
        mostSlots = Math.clamp((budgetBytes - mostWholeBytes) / PAGE_BYTES, 1, 1 << SLOT_BITS);
        chunks = new MemorySegment[Math.ceilDiv(mostSlots, SLOTS_IN_A_CHUNK)];
        used = new boolean[chunks.length][];
        CLEANER.register(this, memory::close);
    }

    /** The memory that it has taken. */
    public synchronized long heldBytes() {
        return wholeBytes + (long) holders.size() * PAGE_BYTES;
    }

    /** How many pages have had to be read from their files. */
    public synchronized long misses() {
        return issued;
    }

    /** Sets room aside for an index that its file keeps whole, if there is any left. */
    synchronized boolean tryReserve(long bytes) {
        boolean fits = wholeBytes + bytes <= mostWholeBytes;
        wholeBytes += fits ? bytes : 0;
        return fits;
    }

    synchronized void release(long reservedBytes) {
        wholeBytes -= reservedBytes;
    }

    /** Returns the page's ticket, which is in the table until the page is replaced. */
    synchronized long put(AtomicLongArray tickets, int page, byte[] bytes) {
        if (tickets.get(page) == NO_TICKET) {
            int slot = takeSlot();
            long ticket = ++issued << SLOT_BITS | slot;
            MemorySegment.copy(bytes, 0, chunkOf(ticket), ValueLayout.JAVA_BYTE, startOf(ticket), bytes.length);
            holders.set(slot, new Holder(tickets, page));
            tickets.set(page, ticket);
        }
        return tickets.get(page);
    }

    /** Gives up all of an index's pages. */
    synchronized void free(AtomicLongArray tickets) {
        for (int page = 0; page < tickets.length(); page++) {
            long ticket = tickets.getAndSet(page, NO_TICKET);
            if (ticket != NO_TICKET) {
                holders.set(slotOf(ticket), null);
                freeSlots.push(slotOf(ticket));
            }
        }
    }

    MemorySegment chunkOf(long ticket) {
        return chunks[slotOf(ticket) / SLOTS_IN_A_CHUNK];
    }

    /** Where the page lies in its chunk. */
    static long startOf(long ticket) {
        return (long) (slotOf(ticket) % SLOTS_IN_A_CHUNK) * PAGE_BYTES;
    }

    /** Whether what has been read under this ticket was that page. */
    boolean isStillGood(AtomicLongArray tickets, int page, long ticket) {
        int slot = slotOf(ticket);
        used[slot / SLOTS_IN_A_CHUNK][slot % SLOTS_IN_A_CHUNK] = true;
        VarHandle.acquireFence();
        return tickets.getOpaque(page) == ticket;
    }

    private int takeSlot() {
        int slot = !freeSlots.isEmpty() ? freeSlots.pop() : holders.size() < mostSlots ? addSlot() : evict();
        // A reader that sees any new byte must also see that the slot's last ticket is gone.
        VarHandle.storeStoreFence();
        return slot;
    }

    private int addSlot() {
        int slot = holders.size();
        if (slot % SLOTS_IN_A_CHUNK == 0) {
            int slots = Math.min(SLOTS_IN_A_CHUNK, mostSlots - slot);
            chunks[slot / SLOTS_IN_A_CHUNK] = memory.allocate((long) slots * PAGE_BYTES, PAGE_BYTES);
            used[slot / SLOTS_IN_A_CHUNK] = new boolean[slots];
        }
        holders.add(null);
        return slot;
    }

    /** Readers may mark slots as fast as the hand clears them, so it goes round once at most. */
    private int evict() {
        for (int passed = 0; passed < mostSlots && clearMark(hand); passed++) {
            hand = (hand + 1) % mostSlots;
        }
        int slot = hand;
        hand = (hand + 1) % mostSlots;
        Holder holder = holders.get(slot);
        if (holder != null) {
            holder.tickets.set(holder.page, NO_TICKET);
        }
        return slot;
    }

    private boolean clearMark(int slot) {
        boolean[] marks = used[slot / SLOTS_IN_A_CHUNK];
        boolean marked = marks[slot % SLOTS_IN_A_CHUNK];
        marks[slot % SLOTS_IN_A_CHUNK] = false;
        return marked;
    }

    private static int slotOf(long ticket) {
        return (int) ticket & ((1 << SLOT_BITS) - 1);
    }
}
