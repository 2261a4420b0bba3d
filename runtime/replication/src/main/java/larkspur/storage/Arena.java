package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import larkspur.storage.Effect.Kind;

/**
 * The bytes of a layer's rows, in pages. Rows live for seconds, which is just long enough to be copied and promoted, so as
 * objects they cost the collector a quarter of the core. A row is named by a number, which is never {@link #NONE}. The block
 * that was freed last is the next to be used for a row of about its size, so short-lived rows keep to a few warm pages.
 *
 * <p>Pages are cut from slabs. A full-sized slab fills one of the collector's regions, so it is never copied.
 */
final class Arena {
    static final int NONE = 0;

    /** Enough for the misses to overlap, and few enough to stay in the core's first cache. */
    static final int PREFETCHED_ROWS = 64;

    // A row's number is its block's, and two flags. With those, a row under a short key is replaced without being read.
    private static final int NEW = 1;
    private static final int SHORT_KEY = 2;
    private static final int FLAG_BITS = 2;

    private static final int STEP_BYTES = 32;
    private static final int LARGEST_STEPPED_BYTES = 1024;
    private static final int STEPPED_CLASSES = LARGEST_STEPPED_BYTES / STEP_BYTES;
    private static final int CLASSES = STEPPED_CLASSES + Integer.SIZE;
    private static final int PAGE_BYTES = 16 << 10;
    private static final int STEPS_IN_PAGE = PAGE_BYTES / STEP_BYTES;

    private static final int SLAB_BYTES = 1 << 20;
    private static final int PAGES_IN_SLAB = SLAB_BYTES / PAGE_BYTES;
    private static final int STEPS_IN_SLAB = SLAB_BYTES / STEP_BYTES;
    /** The first are small, since most layers of a quiet node are. The last leaves room for the array's header. */
    private static final int[] SLAB_PAGES = {1, 2, 4, 8, 16, PAGES_IN_SLAB - 1};

    // A page's blocks are of one size, and free ones are listed apart, so a block is taken and freed without being
    // read.
    private final int[][] free = new int[CLASSES][0];
    private final int[] freeCount = new int[CLASSES];
    private byte[][] slabs = new byte[1][];
    private byte[] classOfPage = new byte[PAGES_IN_SLAB];
    private int slabCount = 1;
    private int slabsCut;
    private int pagesCut;
    private int nextPage;
    private int pagesLeft;

    /** Keeps the compiler from removing the loads of {@link #prefetch}. */
    @SuppressWarnings("unused")
    private int prefetched;

    /** Copies the reader's current effect as it is encoded, which is also how a sorted file holds it. */
    int store(Kind kind, EffectReader effect) {
        int keyLength = effect.keyEnd - effect.keyAt;
        int length = effect.valueEnd - effect.effectAt;
        int row = allocate(length);
        byte[] slab = slab(row);
        System.arraycopy(effect.bytes, effect.effectAt, slab, offset(row), length);
        slab[offset(row)] = kind.number;
        return row | (kind == Kind.INSERT ? NEW : 0) | (keyLength == Key.SHORT_BYTES ? SHORT_KEY : 0);
    }

    void free(int row) {
        int sizeClass = classOf(row);
        if (freeCount[sizeClass] == free[sizeClass].length) {
            free[sizeClass] = Arrays.copyOf(free[sizeClass], 2 * freeCount[sizeClass] + 1);
        }
        free[sizeClass][freeCount[sizeClass]++] = row & ~(NEW | SHORT_KEY);
    }

    /** Frees every row. The collector takes a full slab back at its next pause, but only if no array names it, even a dead one. */
    void clear() {
        // A layer that has filled a slab will do so again, and the collector would have to copy small ones.
        slabsCut = pagesCut >= PAGES_IN_SLAB ? SLAB_PAGES.length : 0;
        pagesCut = 0;
        Arrays.fill(slabs, null);
        Arrays.fill(freeCount, 0);
        slabCount = 1;
        pagesLeft = 0;
    }

    Kind kind(int row) {
        return Kind.of(firstByte(row));
    }

    byte firstByte(int row) {
        return slab(row)[offset(row)];
    }

    /** Whether its kind is {@link Kind#INSERT}. */
    static boolean isNew(int row) {
        return (row & NEW) != 0;
    }

    /** The key must have the table and the hash of the row's. */
    boolean hasKey(int row, KeyView key) {
        if ((row & SHORT_KEY) != 0) {
            return key.keyEnd - key.keyAt == Key.SHORT_BYTES;
        }
        int at = keyAt(row);
        return Arrays.equals(slab(row), at, at + keyLength(row), key.bytes, key.keyAt, key.keyEnd);
    }

    int keyLength(int row) {
        return lengthAt(slab(row), offset(row) + 1);
    }

    int prefix(int row) {
        return Key.prefix(slab(row), keyAt(row), keyLength(row));
    }

    int keyByte(int row, int index) {
        return Byte.toUnsignedInt(slab(row)[keyAt(row) + index]);
    }

    Key key(int row) {
        int at = keyAt(row);
        return new Key(Arrays.copyOfRange(slab(row), at, at + keyLength(row)));
    }

    ByteString value(int row) {
        int keyEnd = keyAt(row) + keyLength(row);
        return ByteString.copyFrom(slab(row), afterLength(slab(row), keyEnd), lengthAt(slab(row), keyEnd));
    }

    /** Puts the reader at the row where it lies, which is good until the row is freed. */
    EffectReader read(int row, EffectReader reader) {
        reader.over(slab(row), offset(row), slab(row).length).nextWithoutHash();
        return reader;
    }

    /**
     * Brings up to this many bytes of some rows into the CPU's cache. Each row is in the low half of a long. No load here waits for
     * another, so the misses overlap, where a caller that worked on one row at a time would wait for each in turn.
     */
    void prefetch(long[] rows, int from, int to, int bytes) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            int row = (int) rows[i];
            byte[] slab = slab(row);
            int end = offset(row) + Math.min(bytes, blockBytes(row));
            for (int at = offset(row); at < end; at += STEP_BYTES) {
                sum += slab[at];
            }
        }
        prefetched = sum;
    }

    int blockBytes(int row) {
        return bytesOf(classOf(row));
    }

    private int classOf(int row) {
        return classOfPage[(row >>> FLAG_BITS) / STEPS_IN_PAGE];
    }

    private int keyAt(int row) {
        return afterLength(slab(row), offset(row) + 1);
    }

    private static int lengthAt(byte[] slab, int start) {
        int length = slab[start] & 0x7F;
        for (int at = start; slab[at] < 0; at++) {
            length |= (slab[at + 1] & 0x7F) << (7 * (at + 1 - start));
        }
        return length;
    }

    private static int afterLength(byte[] slab, int start) {
        int at = start;
        while (slab[at] < 0) {
            at++;
        }
        return at + 1;
    }

    private byte[] slab(int row) {
        return slabs[(row >>> FLAG_BITS) / STEPS_IN_SLAB];
    }

    private static int offset(int row) {
        return ((row >>> FLAG_BITS) & (STEPS_IN_SLAB - 1)) * STEP_BYTES;
    }

    private int allocate(int size) {
        int sizeClass = sizeClass(size);
        if (freeCount[sizeClass] == 0) {
            addPage(sizeClass);
        }
        return free[sizeClass][--freeCount[sizeClass]];
    }

    private void addPage(int sizeClass) {
        int bytes = bytesOf(sizeClass);
        int page = bytes > PAGE_BYTES ? addSlab(bytes) : cutPage();
        classOfPage[page] = (byte) sizeClass;
        int first = Math.multiplyExact(page, STEPS_IN_PAGE << FLAG_BITS);
        for (int block = Math.max(1, PAGE_BYTES / bytes) - 1; block >= 0; block--) {
            free(first + ((block * bytes / STEP_BYTES) << FLAG_BITS));
        }
    }

    private int cutPage() {
        if (pagesLeft == 0) {
            pagesLeft = SLAB_PAGES[Math.min(slabsCut++, SLAB_PAGES.length - 1)];
            nextPage = addSlab(pagesLeft * PAGE_BYTES);
        }
        pagesLeft--;
        pagesCut++;
        return nextPage++;
    }

    /** Returns the number of its first page. */
    private int addSlab(int bytes) {
        if (slabCount == slabs.length) {
            slabs = Arrays.copyOf(slabs, 2 * slabCount);
            classOfPage = Arrays.copyOf(classOfPage, slabs.length * PAGES_IN_SLAB);
        }
        slabs[slabCount] = new byte[bytes];
        return slabCount++ * PAGES_IN_SLAB;
    }

    /** Small sizes round up to a step, and large ones to a power of two. */
    private static int sizeClass(int size) {
        return size <= LARGEST_STEPPED_BYTES
                ? (size - 1) / STEP_BYTES
                : STEPPED_CLASSES + Integer.SIZE - Integer.numberOfLeadingZeros(size - 1);
    }

    private static int bytesOf(int sizeClass) {
        return sizeClass < STEPPED_CLASSES ? (sizeClass + 1) * STEP_BYTES : 1 << (sizeClass - STEPPED_CLASSES);
    }
}
