package larkspur.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static larkspur.testkit.DiaryStore.FOLDER;
import static larkspur.testkit.DiaryStore.sealedNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import larkspur.storage.Corruption;
import larkspur.storage.Cut;
import larkspur.storage.Database;
import larkspur.storage.Draft;
import larkspur.storage.Effect;
import larkspur.storage.Merges;
import larkspur.storage.NotCached;
import larkspur.storage.Position;
import larkspur.storage.Rows;
import larkspur.storage.Sealing;
import larkspur.storage.SortedEngine;
import larkspur.storage.Span;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica's sealed files, in the real engine. */
class SealedFilesTest {
    private final Random random = new Random(1);
    private final SimulatedDisk disk = new SimulatedDisk(random);

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void sealingChangesNoRowAndReplicasThatMergeAtOtherTimesEndWithTheSameFiles(int seed) {
        Random dice = new Random(seed);
        SimulatedDisk other = new SimulatedDisk(dice);
        Sealing sealing = Diary.sealing(20_000, dice.nextBoolean() ? 2000 : 30_000);
        Rows follower = new Rows(DiaryStore.open(other, sealing));
        try (DiaryStore leader = new DiaryStore(disk, sealing)) {
            for (int entry = 0; entry < 500; entry++) {
                Cut due = leader.rows.database().dueCut();
                if (due != Cut.NONE) {
                    due.begin(leader.draft);
                }
                for (int writes = dice.nextInt(1, 6); writes > 0; writes--) {
                    leader.writeAtRandom(dice);
                }
                follower.apply(leader.commit(), leader.rows.applied());
                checkpointAtRandom(leader.rows, dice);
                checkpointAtRandom(follower, dice);
                leader.checkAtRandom(dice);
            }
            leader.checkAllRows();

            // Earlier gatherings took their inputs as each replica had pruned them by then, up to the same cut.
            for (Rows rows : List.of(leader.rows, follower)) {
                rows.checkpointNow();
                rows.database().mergeAll();
            }
            assertThat(sealedNames(other)).hasSizeGreaterThan(4).isEqualTo(sealedNames(disk));
        }
    }

    private static void checkpointAtRandom(Rows rows, Random dice) {
        if (rows.isAtCut() || dice.nextInt(6) == 0) {
            rows.checkpointNow();
        }
        if (dice.nextInt(40) == 0) {
            rows.database().mergeAll();
        }
    }

    @Test
    void theNamesOfSealedFilesStayAsTheyAre() {
        try (DiaryStore store = new DiaryStore(disk)) {
            store.put(Diary.entry(1, 7), Diary.row(Diary.FINISHED, 2, new byte[] {1, 2, 3}));
            store.put(DiaryStore.ticket(1, 7), Diary.row(Diary.FINISHED, 7, new byte[] {4}));
            store.commit();
            store.cut(Cut.SEAL);
        }

        assertThat(sealedNames(disk))
                .containsExactly(
                        "sealed-cfe3350742ec78088b23bf16e96a3103.sst", "sealed-e485747ef52fcda1e33faa94d798eb20.sst");
    }

    @Test
    void aPurgeRewritesOnlyTheFilesThatHoldAnErasedOrDeletedRow() {
        try (DiaryStore store = aged(3)) {
            List<String> before = sealedNames(disk);
            ByteString erased = Diary.entry(2, 105);
            ByteString deleted = DiaryStore.ticket(7, 130);
            ByteString changed = Diary.entry(9, 150);
            List<ByteString> secrets = List.of(rowOf(store, erased), rowOf(store, deleted));
            assertThat(secrets).allMatch(this::isOnDisk);

            store.put(erased, Diary.row(Diary.ERASED, 0, new byte[0]));
            store.delete(deleted);
            store.put(changed, Diary.row(Diary.FINISHED, 0, new byte[0]));
            store.commit();
            store.rows.checkpointNow();
            store.rows.database().mergeAll();

            assertThat(store.rows.database().hasMergedAll()).isTrue();
            assertThat(secrets).noneMatch(this::isOnDisk);
            assertThat(before)
                    .filteredOn(name -> !sealedNames(disk).contains(name))
                    .hasSize(2);
            store.checkAllRows();
        }
    }

    @Test
    void theRowsOfAFinalRunLeaveWithoutALaterRunBeingRewrittenForItsLateChanges() {
        try (DiaryStore store = aged(1)) {
            long endMillis = store.minute * Diary.MINUTE;
            for (int writer = 0; writer < DiaryStore.WRITERS; writer++) {
                store.put(Diary.entry(writer, 105), Diary.row(Diary.FINISHED, 0, new byte[0]));
            }
            store.live(random, 20, Cut.GATHER);
            assertThat(store.rows.database().endsOfRuns(Diary.ENTRIES))
                    .containsExactly(endMillis, store.minute * Diary.MINUTE);
            List<String> before = sealedNames(disk);

            List.copyOf(store.expected.keySet()).stream()
                    .filter(key -> key.byteAt(0) == Diary.ENTRIES && Diary.millisOfEntry(key) <= endMillis)
                    .forEach(store::delete);
            store.commit();
            store.rows.checkpointNow();
            store.rows.database().mergeAll();

            assertThat(sealedNames(disk)).isSubsetOf(before).hasSizeLessThan(before.size());
            store.checkAllRows();
        }
    }

    @Test
    void deletesOfASmallPartOfTheSealedRowsWaitForTheNextCut() {
        try (DiaryStore store = aged(8)) {
            List<String> before = sealedNames(disk);

            store.expected.keySet().stream().limit(300).toList().forEach(store::delete);
            store.commit();
            store.rows.checkpointNow();

            assertThat(sealedNames(disk)).isEqualTo(before);
            store.cut(Cut.SEAL);
            assertThat(sealedNames(disk)).isNotEqualTo(before);
            store.checkAllRows();
        }
    }

    @Test
    void aPurgeEndsThoughThereIsAlwaysAnotherCutToSeal() {
        Queue<Runnable> merges = new ArrayDeque<>();
        Rows rows = new Rows(new SortedEngine(
                        disk, new Merges(merges::add, merges::add, _ -> false), Diary.sealing(Long.MAX_VALUE, 9000))
                .open(FOLDER, () -> {}));
        Draft draft = new Draft(rows);
        for (int cut = 1; cut <= 8; cut++) {
            Cut.SEAL.begin(draft);
            draft.write(Effect.Kind.INSERT, Diary.entry(1, cut), Diary.row(Diary.FINISHED, 0, new byte[0]));
            var _ = draft.seal();
            draft.commit(new Position(1, cut));
            rows.checkpointNow();
            if (cut == 3) {
                rows.database().mergeAll();
            } else if (cut > 3) {
                merges.remove().run();
                assertThat(rows.database().hasMergedAll()).isEqualTo(cut >= 6);
            }
        }
    }

    @Test
    void aDeletedRangeDropsItsFilesUnread() {
        try (DiaryStore store = aged(3)) {
            long usedBytes = disk.usedBytes();
            long readBytes = disk.readBytes();

            store.deleteRange(DiaryStore.startOf(Diary.TICKETS), DiaryStore.startOf(Diary.TICKETS + 1));
            store.commit();
            store.rows.checkpointNow();

            assertThat(disk.usedBytes()).isLessThan(usedBytes * 6 / 10);
            assertThat(disk.readBytes() - readBytes).isLessThan(DiaryStore.FILE_BYTES);
            store.checkAllRows();
        }
    }

    @Test
    void aStartANewTicketAndAFirstPageOpenNoOldFile() {
        DiaryStore first = aged(5);
        first.close();
        List<String> old = sealedNames(disk);
        try (DiaryStore store = reopened(first)) {
            store.live(random, 5, Cut.SEAL);
        }
        old.forEach(name -> disk.makeUnreadable(FOLDER + "/" + name));

        try (DiaryStore store = new DiaryStore(disk)) {
            long later = (first.minute + 9) * Diary.MINUTE;
            assertThat(store.draft.readingWithin(
                            new Span(later, later), () -> store.draft.get(DiaryStore.ticket(3, 9))))
                    .isNull();
            assertThat(store.scan(Diary.writer(4), Diary.afterWriter(4), 5)).hasSize(5);
            assertThatThrownBy(() -> store.scan(Diary.writer(4), Diary.afterWriter(4), 6))
                    .isInstanceOf(Corruption.class);
        }
    }

    @Test
    void aReadThatMayNotWaitLeavesTheOpeningOfAFileToAnotherThread() {
        try (DiaryStore store = aged(1)) {
            ByteString key = Diary.entry(2, 105);
            store.rows.database().allowWaiting(false);
            long readBytes = disk.readBytes();

            assertThatThrownBy(() -> store.draft.get(key)).isInstanceOfSatisfying(NotCached.class, miss -> {
                assertThat(disk.readBytes()).isEqualTo(readBytes);
                miss.fetch();
            });

            assertThat(store.draft.get(key)).isEqualTo(store.expected.get(key));
            store.rows.database().allowWaiting(true);
        }
    }

    @Test
    void oneFetchBringsAPageFromAllTheRunsThatItReachesAndFromNoOther() {
        try (DiaryStore store = new DiaryStore(disk)) {
            store.live(random, 5, Cut.GATHER);
            sealedNames(disk).forEach(name -> disk.makeUnreadable(FOLDER + "/" + name));
            IntStream.range(0, 7).forEach(_ -> store.live(random, 3, Cut.GATHER));
            store.rows.database().allowWaiting(false);

            assertThatThrownBy(() -> store.scan(Diary.writer(4), Diary.afterWriter(4), 21))
                    .isInstanceOfSatisfying(NotCached.class, NotCached::fetch);

            assertThat(store.scan(Diary.writer(4), Diary.afterWriter(4), 21)).hasSize(21);
            assertThatThrownBy(() -> store.scan(Diary.writer(4), Diary.afterWriter(4), 22))
                    .isInstanceOf(NotCached.class);
            store.rows.database().allowWaiting(true);
        }
    }

    @Test
    void aPageWaitsForTheDiskOnceForAllItsRuns() {
        try (DiaryStore store = new DiaryStore(disk)) {
            IntStream.range(0, 12).forEach(_ -> store.live(random, 3, Cut.GATHER));
            // This opens the files, and leaves no block of a list in memory.
            store.expected.keySet().forEach(store.draft::get);
            disk.evict();
            store.rows.database().allowWaiting(false);

            assertThatThrownBy(() -> store.scan(Diary.writer(4), Diary.afterWriter(4), 21))
                    .isInstanceOfSatisfying(NotCached.class, NotCached::fetch);

            assertThat(store.scan(Diary.writer(4), Diary.afterWriter(4), 21)).hasSize(21);
            assertThat(disk.waits()).isOne();
            store.rows.database().allowWaiting(true);
        }
    }

    @Test
    void lookUpsOfNeighbouringRowsReadTheirBlockOnce() {
        try (DiaryStore store = aged(1)) {
            store.checkAllRows();
            store.rows.database().allowWaiting(false);
            assertThat(store.draft.get(Diary.entry(0, 102))).isNotNull();
            long readBytes = disk.readBytes();

            ByteString neighbour = Diary.entry(0, 101);
            assertThat(store.draft.get(neighbour)).isEqualTo(store.expected.get(neighbour));

            assertThat(disk.readBytes()).isEqualTo(readBytes);
            store.rows.database().allowWaiting(true);
        }
    }

    @Test
    void aMissingFileIsNamedAtTheStart() {
        aged(2).close();
        String name = sealedNames(disk).get(3);
        disk.delete(FOLDER + "/" + name);

        assertThatThrownBy(() -> new DiaryStore(disk))
                .isInstanceOf(Corruption.class)
                .hasMessage("The sealed file rows/" + name + " is missing");
    }

    @Test
    void theScrubFindsAFlippedBitInAnySealedFile() {
        try (DiaryStore store = aged(1)) {
            Database database = store.rows.database();
            scrub(database);
            for (String name : sealedNames(disk)) {
                disk.flipBit(FOLDER + "/" + name, 20);
                assertThatThrownBy(() -> scrub(database))
                        .isInstanceOf(Corruption.class)
                        .hasMessageContaining(name);
                disk.flipBit(FOLDER + "/" + name, 20);
            }
        }
    }

    private static void scrub(Database database) {
        // The first pass may go on from where damage had stopped one.
        for (int passes = 0; passes < 2; ) {
            passes += database.scrub(1000) ? 1 : 0;
        }
    }

    @Test
    void aFileUnderAnothersNameIsNotRead() {
        DiaryStore first = aged(1);
        first.close();
        List<String> names = sealedNames(disk);
        for (String name : names.subList(1, names.size())) {
            disk.delete(FOLDER + "/" + name);
            disk.link(FOLDER + "/" + names.getFirst(), FOLDER + "/" + name);
        }

        try (DiaryStore store = reopened(first)) {
            assertThatThrownBy(store::checkAllRows)
                    .isInstanceOf(Corruption.class)
                    .hasMessageContaining("is not the file that was sealed");
        }
    }

    @Test
    void anEngineThatCannotSealKeepsTheDeletesOfSealedRows() {
        DiaryStore first = aged(1);
        first.close();
        try (DiaryStore store = new DiaryStore(disk, Sealing.NONE)) {
            store.expected.putAll(first.expected);
            store.delete(Diary.entry(2, 105));
            store.commit();
            store.rows.checkpointNow();
            store.rows.database().mergeAll();

            store.checkAllRows();
        }
    }

    /** The trouble comes before each change of the disk in turn, through a gathering that also prunes. */
    @ParameterizedTest
    @ValueSource(strings = {"power cut", "error", "full disk"})
    void troubleInAnyStepLosesNothingAndTheSameFilesAreSealedLater(String trouble) {
        DiaryStore first = new DiaryStore(disk);
        first.live(random, 4, Cut.GATHER);
        first.live(random, 4, Cut.SEAL);
        first.close();
        // An engine that can't seal leaves the cut for the next start.
        try (DiaryStore store = new DiaryStore(disk, Sealing.NONE)) {
            store.expected.putAll(first.expected);
            store.minute = first.minute;
            store.put(Diary.entry(2, 102), Diary.row(Diary.ERASED, 0, new byte[0]));
            store.delete(DiaryStore.ticket(7, 106));
            store.deleteRange(Diary.writer(9), Diary.writer(11));
            store.live(random, 4, Cut.GATHER);
            first.expected.clear();
            first.expected.putAll(store.expected);
        }
        SimulatedDisk before = disk.backUp();
        new DiaryStore(disk).close();
        List<String> sealed = sealedNames(disk);

        List<Boolean> finished = new ArrayList<>();
        for (int step = 1; !finished.contains(true); step++) {
            SimulatedDisk troubled = new SimulatedDisk(new Random(step));
            troubled.restore(before);
            finished.add(sealsThrough(trouble, step, troubled, sealed));
            try (DiaryStore store = new DiaryStore(troubled)) {
                store.expected.putAll(first.expected);
                store.checkAllRows();
                assertThat(sealedNames(troubled)).as("at step " + step).isEqualTo(sealed);
            }
        }
        assertThat(finished).hasSizeGreaterThan(10);
    }

    private static boolean sealsThrough(String trouble, int step, SimulatedDisk disk, List<String> sealed) {
        switch (trouble) {
            case "power cut" -> disk.losePowerAtChange(step, () -> {});
            case "error" -> disk.failAtChange(step);
            default -> disk.setCapacity(disk.usedBytes() + step * 2000L);
        }
        boolean untroubled = false;
        try (DiaryStore _ = new DiaryStore(disk)) {
            untroubled = sealedNames(disk).equals(sealed) && (!trouble.equals("error") || disk.isAboutToFail());
        } catch (SimulatedDisk.PowerCut | StorageFailure _) {
            // The caller checks what is left.
        }
        disk.losePower();
        disk.setCapacity(Long.MAX_VALUE);
        return untroubled;
    }

    /** With so many final runs of 20 minutes each. */
    private DiaryStore aged(int days) {
        DiaryStore store = new DiaryStore(disk);
        for (int day = 0; day < days; day++) {
            store.live(random, 10, Cut.SEAL);
            store.live(random, 10, Cut.GATHER);
        }
        return store;
    }

    private DiaryStore reopened(DiaryStore closed) {
        DiaryStore store = new DiaryStore(disk);
        store.expected.putAll(closed.expected);
        store.minute = closed.minute;
        return store;
    }

    private static ByteString rowOf(DiaryStore store, ByteString key) {
        return Objects.requireNonNull(store.expected.get(key));
    }

    private boolean isOnDisk(ByteString row) {
        String text = row.substring(row.size() - 16).toString(ISO_8859_1);
        return disk.list(FOLDER).stream().anyMatch(name -> {
            try (Disk.File file = disk.open(FOLDER + "/" + name)) {
                return new String(file.read(0, (int) file.size()), ISO_8859_1).contains(text);
            }
        });
    }
}
