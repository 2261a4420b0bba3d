package larkspur.archive;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.archive.v1.Entry;

/** A Bloom filter of the customers in a leaf, which spares most lists the leaves in which they would find nothing. */
final class CustomerFilter {
    private static final int PROBES = 3;
    private static final int PROBE_BITS = 10;

    private CustomerFilter() {}

    static ByteString of(List<Entry> leaf) {
        byte[] bits = new byte[(1 << PROBE_BITS) / Byte.SIZE];
        for (Entry entry : leaf) {
            for (int probe = 0; probe < PROBES; probe++) {
                int bit = bitOf(entry.getKey(), probe);
                bits[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
            }
        }
        return ByteString.copyFrom(bits);
    }

    static boolean rulesOut(ByteString filter, ByteString key) {
        for (int probe = 0; probe < PROBES && !filter.isEmpty(); probe++) {
            int bit = bitOf(key, probe);
            if ((filter.byteAt(bit / Byte.SIZE) & 1 << (bit % Byte.SIZE)) == 0) {
                return true;
            }
        }
        return false;
    }

    /** A key starts with a hash of its customer, but a leaf's keys share the first bits of that. */
    private static int bitOf(ByteString key, int probe) {
        long customer = 0;
        for (int index = 0; index < Integer.BYTES; index++) {
            customer = customer << Byte.SIZE | Byte.toUnsignedLong(key.byteAt(index));
        }
        return (int) ((customer * 0x9E3779B97F4A7C15L) << (probe * PROBE_BITS) >>> (Long.SIZE - PROBE_BITS));
    }
}
