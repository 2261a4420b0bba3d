package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import larkspur.storage.Database;
import larkspur.storage.DiskFull;
import larkspur.storage.Effect;
import larkspur.storage.Key;
import larkspur.storage.MergeRoom;
import larkspur.storage.Merges;
import larkspur.storage.Position;
import larkspur.storage.SortedEffects;
import larkspur.storage.SortedEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real engine's merges, on a disk that fills and with threads that are held up. */
class MergesTest {
    private static final String ROWS = "rows";
    private static final int KIB = 1 << 10;

    private final Random random = new Random(1);
    private final SimulatedDisk disk = new SimulatedDisk(random);
    private final Queue<Runnable> heldUp = new ArrayDeque<>();
    private boolean shortOfDisk;
    private Merges merges = new Merges(Runnable::run, Runnable::run, _ -> shortOfDisk);
    private int written;

    private Database open(Disk on) {
        return new SortedEngine(on, merges).open(ROWS, () -> {});
    }

    private static Key key(int row) {
        return Key.of(ByteString.copyFromUtf8("a" + (1_000_000 + row)));
    }

    private void insert(Database database, int rows, int bytes) {
        written += rows;
        write(database, IntStream.range(written - rows, written).mapToObj(row -> {
            byte[] value = new byte[bytes];
            random.nextBytes(value);
            return new Effect(Effect.Kind.INSERT, key(row), ByteString.copyFrom(value));
        }));
    }

    private static void delete(Database database, int from, int to) {
        write(
                database,
                IntStream.range(from, to).mapToObj(row -> new Effect(Effect.Kind.DELETE, key(row), ByteString.EMPTY)));
    }

    private static void write(Database database, Stream<Effect> effects) {
        database.write(
                SortedEffects.of(effects), new Position(1, database.checkpoint().index() + 1));
    }

    private long files() {
        return disk.list(ROWS).stream().filter(name -> name.endsWith(".sst")).count();
    }

    private void assertRowsFrom(Database database, int first) {
        assertThat(IntStream.range(0, written)).allMatch(row -> (database.get(key(row)) != null) == (row >= first));
    }

    /** The second disk does not know how full it is, as under a quota. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMergeThatDoesNotFitIsDoneOnceThereIsRoom(boolean knowsItsRoom) {
        disk.setCapacity(2000 * KIB);
        Disk seen = knowsItsRoom ? disk : new Unmeasured(disk);
        for (int start = 0; start < 2; start++) {
            try (Database database = open(seen)) {
                for (int checkpoint = 0; checkpoint < 7; checkpoint++) {
                    insert(database, 100, KIB);
                }
            }
        }
        try (Database database = open(seen)) {
            insert(database, 100, KIB);
            assertThat(files()).isEqualTo(15);
            disk.setCapacity(4000 * KIB);
            database.retryMerges();
            assertThat(files()).isEqualTo(1);
            assertRowsFrom(database, 0);
        }
    }

    @Test
    void deletesFreeAFullDiskOnceWhatIsLeftFits() {
        disk.setCapacity(2000 * KIB);
        try (Database database = open(disk)) {
            insert(database, 150, 10 * KIB);
            delete(database, 0, 50);
            assertThat(disk.usedBytes()).isGreaterThan(1500 * KIB);
            delete(database, 50, 130);
            assertThat(disk.usedBytes()).isLessThan(300 * KIB);
            assertRowsFrom(database, 130);
        }
    }

    /** Each deletion of the range counts its bytes as dead again. Writes wait for a merge that is due and fits. */
    @Test
    void aMergeThatOutgrewItsEstimateNoLongerCountsAsFitting() {
        merges = new Merges(heldUp::add, Runnable::run, _ -> true);
        SortedEngine engine = new SortedEngine(disk, merges);
        try (Database database = open(disk)) {
            failAMergeThatSeemsToFit(database);
            assertThat(engine.roomForMerges(disk.spareBytes(ROWS))).isEqualTo(MergeRoom.NONE);

            disk.setCapacity(disk.usedBytes() + 6000 * KIB);
            database.retryMerges();
            heldUp.remove().run();
            assertThat(files()).isEqualTo(1);
            assertRowsFrom(database, 100);
        }
    }

    /** The estimate's error goes with the files, even if a checkpoint comes just as their merge begins. */
    @Test
    void aMergeCountsAsFittingAgainOnceTheFilesThatOutgrewAnEstimateAreMerged() {
        Queue<Runnable> whileChoosing = new ArrayDeque<>();
        merges = new Merges(heldUp::add, Runnable::run, _ -> {
            Optional.ofNullable(whileChoosing.poll()).ifPresent(Runnable::run);
            return true;
        });
        try (Database database = open(disk)) {
            failAMergeThatSeemsToFit(database);
            disk.setCapacity(disk.usedBytes() + 6000 * KIB);
            database.retryMerges();
            whileChoosing.add(() -> insert(database, 1, 10));
            heldUp.remove().run();
            assertThat(files()).isEqualTo(2);

            delete(database, 100, 400);
            disk.setCapacity((disk.usedBytes() + 1500 * KIB) * 10 / 9);
            heldUp.remove().run();
            assertThat(files()).isEqualTo(1);
            assertRowsFrom(database, 400);
        }
    }

    private void failAMergeThatSeemsToFit(Database database) {
        insert(database, 500, 10 * KIB);
        for (int time = 0; time < 4; time++) {
            write(database, Stream.of(new Effect(Effect.Kind.DELETE_RANGE, key(0), key(100).toByteString())));
        }
        disk.setCapacity(disk.usedBytes() + 3000 * KIB);
        assertThat(new SortedEngine(disk, merges)
                        .roomForMerges(disk.spareBytes(ROWS))
                        .dueBytes())
                .isPositive();
        heldUp.remove().run();
        assertThat(files()).isEqualTo(5);
    }

    @Test
    void roomIsReservedForTheLargestStore() {
        try (Database large = open(disk);
                Database small = new SortedEngine(disk, merges).open("other", () -> {})) {
            insert(large, 500, KIB);
            insert(small, 100, KIB);
            assertThat(merges.reservedBytes()).isBetween(500L * KIB, 550L * KIB);
        }
        assertThat(merges.reservedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2 * KIB, 25 * KIB})
    void aFewLargeRowsGiveTheirSpaceBackAmongManySmallOnes(int bytes) {
        try (Database database = open(disk)) {
            int large = 2000 * KIB / bytes;
            insert(database, large, bytes);
            insert(database, 20_000, 10);
            delete(database, 0, large);
            assertThat(disk.usedBytes()).isLessThan(1000 * KIB);
            assertRowsFrom(database, large);
        }
    }

    @Test
    void largeRowsOfAnEarlierRunGiveTheirSpaceBackThoughNoneIsSampled() {
        try (Database database = open(disk)) {
            insert(database, 2, 500 * KIB);
            insert(database, 20_000, 10);
        }
        try (Database database = open(disk)) {
            delete(database, 0, 2);
            assertThat(disk.usedBytes()).isLessThan(1000 * KIB);
            assertRowsFrom(database, 2);
        }
    }

    @Test
    void deadRowsWaitUntilTheLoopHasTimeToSpare() {
        SortedEngine engine = new SortedEngine(disk, merges);
        try (Database database = drainWhileBusy(engine)) {
            engine.noteLoop(false);
            database.retryMerges();
            assertThat(files()).isEqualTo(1);
            assertRowsFrom(database, 900);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a short disk", "waiting writes", "a purge"})
    void aBusyLoopDelaysNoMergeThatIsNeededFor(String need) {
        SortedEngine engine = new SortedEngine(disk, merges);
        try (Database database = drainWhileBusy(engine)) {
            shortOfDisk = need.equals("a short disk");
            engine.hurryMerges(need.equals("waiting writes"));
            if (need.equals("a purge")) {
                database.mergeAll();
            }
            database.retryMerges();
            assertThat(files()).isEqualTo(1);
            assertRowsFrom(database, 900);
        }
    }

    @Test
    void filesStayFewThoughTheLoopIsAlwaysBusy() {
        try (Database database = drainWhileBusy(new SortedEngine(disk, merges))) {
            for (int checkpoint = 0; checkpoint < 100; checkpoint++) {
                insert(database, 100, 10);
                assertThat(files()).isLessThan(24);
            }
            assertThat(disk.usedBytes()).isLessThan(1000 * KIB);
        }
    }

    /** Nine tenths of the rows die, and no merge follows. */
    private Database drainWhileBusy(SortedEngine engine) {
        engine.noteLoop(true);
        Database database = engine.open(ROWS, () -> {});
        insert(database, 1000, KIB);
        for (int row = 0; row < 900; row += 300) {
            delete(database, row, row + 300);
        }
        assertThat(files()).isEqualTo(4);
        return database;
    }

    /** One size fails in the file of rows, and the other only in the manifest. */
    @ParameterizedTest
    @ValueSource(ints = {KIB, 1})
    void aCheckpointThatFindsTheDiskFullLeavesNothingAndCanBeRepeated(int bytesShort) {
        try (Database database = open(disk)) {
            long before = disk.usedBytes();
            insert(database, 100, KIB);
            long neededBytes = disk.usedBytes() - before;
            long used = disk.usedBytes();
            disk.setCapacity(used + neededBytes - bytesShort);
            assertThatThrownBy(() -> insert(database, 100, KIB)).isInstanceOf(DiskFull.class);
            assertThat(files()).isEqualTo(1);
            written -= 100;
            disk.setCapacity(Long.MAX_VALUE);
            insert(database, 100, KIB);
        }
        try (Database reopened = open(disk)) {
            assertRowsFrom(reopened, 0);
        }
    }

    @Test
    void theRoomToMergeAFurtherStoreCountsOnlyBeyondWhatIsReserved() {
        merges = new Merges(Runnable::run, Runnable::run, bytes -> bytes > 600 * KIB);
        try (Database database = open(disk)) {
            insert(database, 500, KIB);
            assertThat(new SortedEngine(disk, merges).isShortWith(500 * KIB, 500 * KIB))
                    .isFalse();
            assertThat(new SortedEngine(disk, merges).isShortWith(590 * KIB, 590 * KIB))
                    .isTrue();
        }
    }

    @Test
    void aShortDiskGetsEvenATenthBack() {
        try (Database database = open(disk)) {
            insert(database, 400, 10 * KIB);
            delete(database, 0, 40);
            assertThat(disk.usedBytes()).isGreaterThan(4000 * KIB);
            shortOfDisk = true;
            database.retryMerges();
            assertThat(disk.usedBytes()).isLessThan(3700 * KIB);
        }
    }

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void checkpointsGoOnAndFilesStayFewWhileAnotherStoresMergeHoldsTheThread() {
        merges = new Merges(heldUp::add, Runnable::run, _ -> false);
        try (Database database = open(disk)) {
            for (int checkpoint = 0; checkpoint < 200; checkpoint++) {
                insert(database, 10, 10);
                assertThat(files()).isLessThan(40);
            }
            assertRowsFrom(database, 0);
        }
    }

    @Test
    void checkpointsGoOnAndFilesStayFewDuringTheStoresOwnLongMerge() {
        merges = new Merges(heldUp::add, Runnable::run, _ -> false);
        Unmeasured watched = new Unmeasured(disk);
        try (Database database = open(watched)) {
            for (int checkpoint = 0; checkpoint < 12; checkpoint++) {
                insert(database, 10, 10);
            }
            // The merge has chosen its inputs when it opens its output.
            watched.beforeNextOpen.add(() -> {
                for (int checkpoint = 0; checkpoint < 200; checkpoint++) {
                    insert(database, 10, 10);
                    delete(database, checkpoint, checkpoint + 1);
                    assertThat(files()).isLessThan(40);
                }
            });
            heldUp.remove().run();
            assertThat(watched.beforeNextOpen).isEmpty();
            assertRowsFrom(database, 200);
        }
        try (Database reopened = open(disk)) {
            assertRowsFrom(reopened, 200);
        }
    }

    private record Unmeasured(Disk disk, Queue<Runnable> beforeNextOpen) implements Disk {
        Unmeasured(Disk disk) {
            this(disk, new ArrayDeque<>());
        }

        @Override
        public List<String> list(String folder) {
            return disk.list(folder);
        }

        @Override
        public File open(String path) {
            if (!beforeNextOpen.isEmpty()) {
                beforeNextOpen.remove().run();
            }
            return disk.open(path);
        }

        @Override
        public void rename(String from, String to) {
            disk.rename(from, to);
        }

        @Override
        public void link(String from, String to) {
            disk.link(from, to);
        }

        @Override
        public void delete(String path) {
            disk.delete(path);
        }
    }
}
