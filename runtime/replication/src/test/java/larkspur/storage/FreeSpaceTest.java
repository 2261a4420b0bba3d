package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.storage.FreeSpace.Inodes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreeSpaceTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @CsvSource({"2048, 512", "4096, 1024", "8192, 2048", "1048576, 2048"})
    void anEmptyDiskWithFewInodesHasAllItsRoom(long diskMib, long inodes) {
        assertThat(roomMib(diskMib, new Inodes(inodes, inodes - 40))).isEqualTo(diskMib);
    }

    /** Orders are refused below 1,024 MiB, and the last reserve is 256 MiB. */
    @ParameterizedTest
    @CsvSource({"2048, 512", "8192, 2048", "1000000, 2048"})
    void theLastInodesPassEachReserveInTurn(long all, long kept) {
        assertThat(roomMib(8192, new Inodes(all, kept))).isEqualTo(8192);
        assertThat(roomMib(8192, new Inodes(all, kept - 1))).isBetween(1022L, 1023L);
        assertThat(roomMib(8192, new Inodes(all, kept / 4))).isEqualTo(256);
        assertThat(roomMib(8192, new Inodes(all, 0))).isZero();
    }

    private static long roomMib(long diskMib, Inodes inodes) {
        return inodes.limit(diskMib * MIB, diskMib * MIB) / MIB;
    }
}
