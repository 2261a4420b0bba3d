package larkspur.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static larkspur.storage.Fixtures.IMMEDIATE;
import static larkspur.storage.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SharedLogTest {
    private static final int SEGMENT_BYTES = 8 * Segment.SECTOR_BYTES;
    private static final int KEPT_SEGMENTS = 4;
    private static final String VOTE_AND_HEAD = "0161" + "01" + "00000000" + "ffffffff" // vote, restated
            + "0161" + "04" + "00000000" + "0000000000000000"; // head
    private static final String RECORDS = "0161" + "01" + "00000002" + "00000001" // vote
            + "0161" + "03" + "00000001" + "0000000000000005" // reset
            + "0161" + "02" + "00000002" + "0000000000000006" // entry
            + "00000001" + "0000000000000005" + "00000001" + "78";

    private FileDisk disk;
    private SharedLog log;

    @BeforeEach
    void open(@TempDir Path folder) {
        disk = new FileDisk(folder);
        log = new SharedLog(disk, IMMEDIATE, SEGMENT_BYTES, KEPT_SEGMENTS);
    }

    @AfterEach
    void close() {
        log.close();
        disk.close();
    }

    private void restart() {
        log.close();
        log = new SharedLog(disk, IMMEDIATE, SEGMENT_BYTES, KEPT_SEGMENTS);
    }

    /** Each entry takes one frame of one sector. */
    private void append(String group, int count) {
        for (int i = 0; i < count; i++) {
            long index = log.group(group).lastIndex() + 1;
            log.group(group).append(new Position(1, index), text("entry " + index), index - 1);
            log.sync();
        }
    }

    private void spoil(long segment, int frame, int offset) {
        try (Disk.File file = disk.open(Segment.path(segment))) {
            file.write((long) frame * Segment.SECTOR_BYTES + offset, ByteBuffer.wrap(new byte[] {(byte) 0xA5}));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 240, 250, 270})
    void noByteOfARetiredSegmentStaysEvenAtTheEndOfAReusedFile(int entries) {
        // A frame is padded to a page, which would hide what a segment of one page had held.
        log.close();
        log = new SharedLog(disk, IMMEDIATE, 4 * Segment.PAGE_BYTES, KEPT_SEGMENTS);
        for (long index = 1; index <= entries; index++) {
            log.group("a").append(new Position(1, index), text("a secret"), index - 1);
            log.sync();
            log.group("a").checkpointed(index - 1);
        }
        log.retireSegments();
        for (int round = 0; !log.leaveRetiredSegments(); round++) {
            assertThat(round).isLessThan(10);
        }
        append("a", 1);
        assertThat(log.groupsInRetiredSegments()).containsExactly("a");
        log.group("a").checkpointed(entries);

        log.deleteRetiredSegments(() -> {});

        for (long number : Segment.numbers(disk)) {
            try (Disk.File file = disk.open(Segment.path(number))) {
                assertThat(new String(file.read(0, (int) file.size()), ISO_8859_1))
                        .doesNotContain("a secret");
            }
        }
        restart();
        assertThat(log.damage()).isEmpty();
        assertThat(log.group("a").read(entries + 1L)).isEqualTo(text("entry " + (entries + 1)));
    }

    @Test
    void anEntryThatIsTooLargeToSendIsDroppedAtEachStartUntilItIsReplaced() {
        append("a", 2);
        log.group("a").append(new Position(1, 3), text("x".repeat(101)), 2);
        append("a", 1);
        for (int start = 0; start < 2; start++) {
            restart();
            log.group("a").dropOversized(0, 100);
            assertThat(log.group("a").last()).isEqualTo(new Position(1, 2));
        }
        append("a", 1);
        restart();
        assertThat(log.group("a").lastIndex()).isEqualTo(3);
        assertThat(log.group("a").read(3)).isEqualTo(text("entry 3"));
    }

    @Test
    void recoversWhatWasSyncedForEachGroup() {
        log.group("a").vote(3, 2);
        append("a", 20);
        append("b", 2);
        log.group("a").append(new Position(3, 20), text("replaced"), 18);
        log.sync();
        log.group("b").append(new Position(1, 3), text("never synced"), 2);
        restart();

        GroupLog a = log.group("a");
        assertThat(a.term()).isEqualTo(3);
        assertThat(a.votedFor()).isEqualTo(2);
        assertThat(a.last()).isEqualTo(new Position(3, 20));
        assertThat(a.knownCommitted()).isEqualTo(19);
        assertThat(a.read(1)).isEqualTo(text("entry 1"));
        assertThat(a.read(20)).isEqualTo(text("replaced"));
        assertThat(log.group("b").lastIndex()).isEqualTo(2);
    }

    @Test
    void cutsATornTailAndGoesOn() {
        append("a", 3);
        spoil(1, 2, 30);
        restart();
        assertThat(log.group("a").lastIndex()).isEqualTo(2);
        append("a", 20);
        restart();
        assertThat(log.group("a").lastIndex()).isEqualTo(22);
    }

    private void assertDamage(String message) {
        for (int start = 0; start < 2; start++) {
            restart();
            assertThat(log.damage().orElseThrow()).hasMessageContaining(message);
        }
    }

    @Test
    void reportsDamageBeforeTheTailAndKeepsWhatFollowsIt() {
        append("a", 3);
        spoil(1, 1, 5);
        assertDamage("The log is damaged at byte 512 of log/000000000001.log");
        assertThat(log.group("a").base()).isEqualTo(new Position(1, 2));
        assertThat(log.group("a").knownCommitted()).isEqualTo(2);
        append("a", 20);
        restart();
        assertThat(log.group("a").read(3)).isEqualTo(text("entry 3"));
        assertThat(log.group("a").lastIndex()).isEqualTo(23);
    }

    @Test
    void vouchesForAGroupsLastRecordOnlyIfItFollowsTheDamage() {
        append("a", 2);
        append("b", 1);
        spoil(1, 1, 5);
        restart();
        assertThat(log.mayLackLastRecordOf("a")).isTrue();
        assertThat(log.mayLackLastRecordOf("b")).isFalse();
    }

    @Test
    void reportsABadLastFrameOfAnOlderSegment() {
        append("a", 10);
        spoil(1, 8, 17);
        assertDamage("byte 4096");
    }

    @Test
    void reportsAMissingSegment() {
        append("a", 20);
        disk.delete(Segment.path(2));
        assertDamage("The log lacks log/000000000002.log");
        assertThat(log.group("a").base()).isEqualTo(new Position(1, 16));
    }

    @Test
    void reportsAMissingLastSegment() {
        append("a", 10);
        disk.delete(Segment.path(2));
        assertDamage("The log lacks log/000000000002.log");
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 1024", "10, 2, 512", "10, 2, 0"})
    void reportsALastSegmentThatIsCutShort(int entries, int segment, int length) throws IOException {
        append("a", entries);
        Path file = disk.locate(Segment.path(segment));
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), length));
        assertDamage(Segment.path(segment));
    }

    @Test
    void aStopAtAnyFrameLeavesNoDamage() {
        for (int entry = 1; entry <= 30; entry++) {
            append("a", 1);
            restart();
            restart();
            assertThat(log.damage()).isEmpty();
            assertThat(log.group("a").lastIndex()).isEqualTo(entry);
        }
        // A restart drops a spare that is not yet in use, so this is the only way to stop just after a switch.
        for (int entries = 1; entries <= 8; entries++) {
            append("a", entries);
            restart();
            restart();
            assertThat(log.damage()).isEmpty();
        }
    }

    @Test
    void knowsASegmentFromAnotherOfTheSameNumberAndLength() throws IOException {
        for (int index = 1; index <= 10; index++) {
            log.group("a").append(new Position(1, index), text("other " + index), index - 1);
            log.sync();
        }
        byte[] backup = Files.readAllBytes(disk.locate(Segment.path(1)));
        disk.delete(Segment.FOLDER);
        restart();
        append("a", 10);
        Files.write(disk.locate(Segment.path(1)), backup);
        assertDamage(Segment.path(1));
    }

    @Test
    void carriesAStalledGroupsEntriesForwardAndShrinksWithoutFurtherWrites() {
        append("stalled", 3);
        log.group("stalled").checkpointed(1);
        append("busy", 80);
        log.group("busy").checkpointed(80);
        log.shrink(_ -> false);
        assertThat(Segment.numbers(disk)).hasSizeGreaterThan(10);

        log.shrink(_ -> true);
        assertThat(Segment.numbers(disk)).hasSizeLessThanOrEqualTo(KEPT_SEGMENTS + 1);
        restart();
        GroupLog stalled = log.group("stalled");
        assertThat(log.damage()).isEmpty();
        assertThat(stalled.base()).isEqualTo(new Position(1, 1));
        assertThat(stalled.knownCommitted()).isEqualTo(2);
        assertThat(List.of(stalled.read(2), stalled.read(3))).containsExactly(text("entry 2"), text("entry 3"));
    }

    @Test
    void checksAnEntryThatIsReadBack() {
        append("a", 3);
        log.group("a").release(3);
        spoil(1, 1, 50);
        assertThat(log.group("a").read(1)).isEqualTo(text("entry 1"));
        assertThatThrownBy(() -> log.group("a").read(2)).isInstanceOf(Corruption.class);
    }

    @Test
    void recyclesOnlyWhatCheckpointsCoverAndKeepsAnIdleGroupsState() {
        log.group("idle").vote(7, 1);
        append("idle", 1);
        append("busy", 80);
        log.group("busy").checkpointed(80);
        append("busy", 8);
        assertThat(disk.list("log")).hasSizeGreaterThan(10).startsWith("000000000001.log");
        assertThat(log.group("idle").pinnedSegments()).isEqualTo(11);

        log.group("idle").checkpointed(1);
        for (int round = 0; round < 10; round++) {
            append("busy", 8);
            log.group("busy").checkpointed(log.group("busy").lastIndex());
        }
        assertThat(disk.list("log")).hasSizeLessThanOrEqualTo(KEPT_SEGMENTS);

        restart();
        assertThat(log.group("idle").term()).isEqualTo(7);
        assertThat(log.group("idle").votedFor()).isEqualTo(1);
        assertThat(log.group("idle").base()).isEqualTo(new Position(1, 1));
        assertThat(log.group("busy").lastIndex()).isEqualTo(168);
        assertThat(log.group("busy").read(150)).isEqualTo(text("entry 150"));
    }

    @Test
    void aSegmentThatHasOutgrownItsSizeCountsForThatAndIsNotReused() {
        append("a", 1);
        log.group("a").append(new Position(1, 2), text("x".repeat(10 * SEGMENT_BYTES)), 1);
        log.sync();
        append("a", 1);
        assertThat(log.group("a").pinnedSegments()).isBetween(9L, 11L);
        assertThat(log.unallocatedBytes()).isZero();

        for (int round = 0; round < 10; round++) {
            log.group("a").checkpointed(log.group("a").lastIndex());
            append("a", 8);
        }
        for (long number : Segment.numbers(disk)) {
            try (Disk.File file = disk.open(Segment.path(number))) {
                assertThat(file.size()).isLessThanOrEqualTo(2 * SEGMENT_BYTES);
            }
        }
        restart();
        assertThat(log.damage()).isEmpty();
        assertThat(log.group("a").lastIndex()).isEqualTo(83);
    }

    @Test
    void growsIntoSparesAndThenRecycles() {
        log.close();
        disk.delete(Segment.FOLDER);
        assertThat(prepareSpares()).isEqualTo(KEPT_SEGMENTS);
        assertThat(prepareSpares()).isZero();
        restart();
        append("a", 1);
        for (int round = 0; round < 10; round++) {
            append("a", 8);
            log.group("a").checkpointed(log.group("a").lastIndex());
            assertThat(Segment.numbers(disk).size()
                            + disk.list(SpareSegments.FOLDER).size())
                    .isEqualTo(KEPT_SEGMENTS);
        }
        assertThat(disk.list(SpareSegments.FOLDER)).isEmpty();
        restart();
        assertThat(log.group("a").read(81)).isEqualTo(text("entry 81"));
    }

    @Test
    void sparesAreMadeOnlyWhileAllowedAndAShortOrSurplusOneGoes() {
        log.close();
        assertThat(SpareSegments.prepare(disk, SEGMENT_BYTES, KEPT_SEGMENTS, () -> false))
                .isZero();
        SpareSegments.prepare(disk, SEGMENT_BYTES, 3 * KEPT_SEGMENTS, () -> true);
        disk.delete(SpareSegments.FOLDER + "/0");
        disk.open(SpareSegments.FOLDER + "/0").close();

        assertThat(prepareSpares()).isZero();
        assertThat(disk.list(SpareSegments.FOLDER)).hasSize(KEPT_SEGMENTS - 1).doesNotContain("0");
    }

    /** The log's folder may be a disk of its own, and a rename can't cross disks. */
    @Test
    void sparesAreOnTheLogsDisk() {
        log.close();
        prepareSpares();
        assertThat(disk.list("")).containsExactly("log", "storage.lock");
    }

    private int prepareSpares() {
        return SpareSegments.prepare(disk, SEGMENT_BYTES, KEPT_SEGMENTS, () -> true);
    }

    @Test
    void framesKeepTheirBytes() {
        log.group("a").vote(2, 1);
        log.group("a").reset(new Position(1, 5));
        log.group("a").append(new Position(2, 6), text("x"), 5);
        log.sync();
        try (Disk.File file = disk.open(Segment.path(1))) {
            assertThat(HexFormat.of().formatHex(file.read(0, 121)))
                    .isEqualTo("7d4e1748" + "00000079" + "0000000000000001" // checksum, length, segment
                            + "02" + "00000000" + "00000000" // version, end and fingerprint of the segment before
                            + "00001000" // this one's size
                            + VOTE_AND_HEAD + "0000000000000000" // known to be committed
                            + RECORDS);
        }
    }

    @Test
    void framesOfVersion1AreReadAndFollowedByNewOnes() {
        try (Disk.File file = disk.open(Segment.path(1))) {
            String frame = "a43c382e" + "00000069" + "0000000000000001" + "01" + "00000000" + VOTE_AND_HEAD + RECORDS;
            file.write(0, ByteBuffer.wrap(HexFormat.of().parseHex(frame)));
        }
        restart();
        append("b", 10);
        restart();
        assertThat(log.damage()).isEmpty();
        assertThat(log.group("a").read(6)).isEqualTo(text("x"));
        assertThat(log.group("b").lastIndex()).isEqualTo(10);
    }

    @Test
    void refusesAnUnknownVersionByName() {
        Segment segment = new Segment(disk, 1);
        segment.append(ByteBuffer.allocate(2 * Segment.PAGE_BYTES)
                        .position(Segment.HEADER_BYTES)
                        .put((byte) 3))
                .run();
        segment.close();
        assertThatThrownBy(this::restart)
                .isExactlyInstanceOf(StorageFailure.class)
                .hasMessage("Found a log of format version 3, but this Larkspur reads only versions 1 to 2");
    }
}
