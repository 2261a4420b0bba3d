package larkspur.storage;

import static larkspur.storage.Fixtures.IMMEDIATE;
import static larkspur.storage.Fixtures.effect;
import static larkspur.storage.Fixtures.key;
import static larkspur.storage.Fixtures.scan;
import static larkspur.storage.Fixtures.text;
import static larkspur.storage.Fixtures.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import larkspur.storage.Effect.Kind;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows on real files. */
class RowsTest {
    private static final String ROWS = "stores/s/rows";

    @TempDir
    private Path root;

    private FileDisk disk;
    private SortedEngine engine;
    private StoreFolder folder;
    private Rows rows;
    private long index;

    @BeforeEach
    void open() {
        disk = new FileDisk(root);
        engine = new SortedEngine(disk, Fixtures.MERGES);
        folder = new StoreFolder(disk, engine, "s");
        rows = folder.recover(true);
    }

    @AfterEach
    void close() {
        rows.database().close();
        disk.close();
    }

    private void restart() {
        rows.database().close();
        rows = folder.recover(true);
    }

    private void apply(Effect... effects) {
        rows.apply(Effects.encode(List.of(effects)), new Position(1, ++index));
    }

    private void checkpoint() {
        rows.freeze();
        rows.write(IMMEDIATE, () -> {});
    }

    @Test
    void anUncommittedWriteNeverReachesACheckpoint() {
        apply(effect(Kind.INSERT, "a1", "committed"));
        Draft draft = new Draft(rows);
        write(draft, Kind.INSERT, "a2", "sealed");
        draft.seal();
        rows.freeze();
        write(draft, Kind.DELETE, "a1", "");
        rows.write(IMMEDIATE, () -> {});
        assertThat(scan(draft, "a", "b", 5)).containsExactly("a2=sealed");
        restart();
        assertThat(scan(new Draft(rows), "a", "b", 5)).containsExactly("a1=committed");
    }

    /** Otherwise a leader could be too full to commit, with nothing to checkpoint. */
    @Test
    void onlyCommittedWritesCountAsRecent() {
        Draft draft = new Draft(rows);
        write(draft, Kind.INSERT, "a", "x".repeat(1000));
        draft.seal();
        assertThat(rows.recentBytes()).isZero();
        draft.commit(new Position(1, ++index));
        assertThat(rows.recentBytes()).isGreaterThan(1000);
    }

    @Test
    void anEntryFromElsewhereGoesBeneathTheDraft() {
        Draft draft = new Draft(rows);
        write(draft, Kind.PUT, "a1", "draft");
        apply(effect(Kind.PUT, "a1", "entry"), effect(Kind.PUT, "a2", "entry"));
        assertThat(scan(draft, "a", "b", 5)).containsExactly("a1=draft", "a2=entry");
        draft.discard();
        assertThat(scan(new Draft(rows), "a", "b", 5)).containsExactly("a1=entry", "a2=entry");
    }

    @Test
    void shortLivedRowsNeverReachAFileEvenAcrossAFreeze() {
        apply(effect(Kind.INSERT, "a-gone", "1"), effect(Kind.INSERT, "a-late", "1"), effect(Kind.INSERT, "kept", "1"));
        apply(effect(Kind.PUT, "a-gone", "2"), effect(Kind.DELETE, "a-gone", ""));
        rows.freeze();
        apply(effect(Kind.PUT, "a-late", "2"), effect(Kind.DELETE, "a-late", ""));
        rows.write(IMMEDIATE, () -> {});
        checkpoint();

        long stored = 0;
        for (String name : Manifest.read(disk, ROWS).orElseThrow().fileNames()) {
            try (SortedFile file = new SortedFile(disk, new IndexCache(0), ROWS, name)) {
                stored += file.rows;
            }
        }
        // Deletes would count too.
        assertThat(stored).isEqualTo(1);
        assertThat(rows.database().checkpoint()).isEqualTo(new Position(1, 3));
    }

    @Test
    void aRestartFindsTheCheckpointAndNothingLater() {
        apply(effect(Kind.PUT, "a", "1"));
        rows.freeze();
        apply(effect(Kind.PUT, "a", "2"), effect(Kind.PUT, "b", "2"));
        rows.write(IMMEDIATE, () -> {});
        restart();
        assertThat(rows.applied()).isEqualTo(new Position(1, 1));
        assertThat(rows.get(KeyView.of(key("a")))).isEqualTo(text("1"));
        assertThat(rows.get(KeyView.of(key("b")))).isNull();
    }

    /** If each scan walked the tombstones before it, this would take some 5 billion steps. */
    @Test
    void aSpilledQueueIsTakenFromItsFront() {
        int size = 100_000;
        for (int row = 0; row < size; row++) {
            apply(effect(Kind.INSERT, "q" + (size + row), "v"));
        }
        checkpoint();
        Draft draft = new Draft(rows);
        for (int row = 0; row < size; row++) {
            assertThat(scan(draft, "q", "r", 1)).containsExactly("q" + (size + row) + "=v");
            write(draft, Kind.DELETE, "q" + (size + row), "");
            draft.seal();
            draft.commit(new Position(1, ++index));
            if (row % 30_000 == 0) {
                checkpoint();
            }
        }
        assertThat(scan(draft, "q", "r", 1)).isEmpty();
    }

    @Test
    void anUnusedSectionIsReadFromTheFilesOnlyOnce() throws IOException {
        apply(effect(Kind.PUT, "t", "totals"));
        checkpoint();
        Draft draft = new Draft(rows);
        assertThat(scan(draft, "te", "tf", 1)).isEmpty();
        try (Stream<Path> files = Files.list(root.resolve(ROWS))) {
            for (Path file : files.toList()) {
                Files.write(file, new byte[(int) Files.size(file)]);
            }
        }
        write(draft, Kind.PUT, "t", "later totals");
        assertThat(scan(draft, "te", "tf", 1)).isEmpty();
        assertThatThrownBy(() -> scan(draft, "tf", "tg", 1)).isInstanceOf(Corruption.class);
    }

    @Test
    void anUnusedSectionShowsItsFirstRowsHoweverTheyCome() {
        Draft draft = new Draft(rows);
        assertThat(scan(draft, "te", "tf", 5)).isEmpty();
        write(draft, Kind.PUT, "te2", "draft");
        write(draft, Kind.PUT, "te1", "draft");
        assertThat(scan(draft, "te", "tf", 5)).containsExactly("te1=draft", "te2=draft");
        assertThat(scan(draft, "u", "v", 5)).isEmpty();
        apply(effect(Kind.PUT, "u1", "entry"));
        assertThat(scan(draft, "u", "v", 5)).containsExactly("u1=entry");
    }

    @Test
    void aTableThatIsOftenMissedStillShowsEveryRow() {
        Draft draft = new Draft(rows);
        int size = 0;
        for (int round = 0; round < 6; round++) {
            for (int row = 0; row < 10_000; row++, size++) {
                assertThat(draft.get(text("k" + size))).isNull();
                write(draft, Kind.INSERT, "k" + size, "v");
            }
            draft.seal();
            draft.commit(new Position(1, ++index));
            checkpoint();
            assertThat(IntStream.range(0, size)).allMatch(row -> draft.get(text("k" + row)) != null);
        }
    }

    @Test
    void aLinkThatACrashLeftToALiveFileIsNotOverwritten() throws IOException {
        apply(effect(Kind.PUT, "a", "1"));
        checkpoint();
        Files.createLink(
                root.resolve(ROWS).resolve(Manifest.nameOf(3, Database.IMMUTABLE_SUFFIX)), root.resolve(onlyTable()));
        restart();
        apply(effect(Kind.PUT, "b", "2"));
        checkpoint();
        restart();
        assertThat(scan(new Draft(rows), "a", "b", 5)).containsExactly("a=1");
    }

    @Test
    void aRangeMustLieInOneTable() {
        assertThatThrownBy(() -> scan(new Draft(rows), "a", "b1", 1)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void anInstallThatWasInterruptedIsFinishedAtTheNextStart() throws IOException {
        apply(effect(Kind.PUT, "a", "snapshot"));
        checkpoint();
        rows.database().export("stores/s/complete");
        apply(effect(Kind.PUT, "a", "old rows"));
        checkpoint();
        rows.database().close();
        Files.delete(root.resolve(onlyTable()));
        restart();
        assertThat(rows.get(KeyView.of(key("a")))).isEqualTo(text("snapshot"));
        assertThat(disk.list("stores/s")).containsExactly("rows");
    }

    @Test
    void aBadChecksumHaltsAndTheNextStartKeepsTheFilesButUsesNone() {
        spoilTheOnlyTable();
        assertThatThrownBy(() -> rows.get(KeyView.of(key("a1000")))).isInstanceOf(Corruption.class);
        rows.database().close();
        assertThatThrownBy(() -> folder.recover(false)).isInstanceOf(Corruption.class);
        List<String> files = disk.list(ROWS);
        restart();
        assertThat(rows.areLost()).isTrue();
        assertThat(rows.checkpoint()).isEqualTo(new Position(1, index));
        assertThat(disk.list(ROWS)).isEqualTo(files);
    }

    @Test
    void damageIsNotOfferedToAPeer() {
        spoilTheOnlyTable();
        rows.database().export(folder.outgoing(1));
        assertThatThrownBy(() -> folder.verify(1, false)).isInstanceOf(Corruption.class);
    }

    @Test
    void aMissingTableCountsAsDamage() {
        apply(effect(Kind.PUT, "a", "1"));
        checkpoint();
        disk.delete(onlyTable());
        restart();
        assertThat(rows.areLost()).isTrue();
    }

    @Test
    void deletedRowsGiveTheirSpaceBackWithoutFurtherWrites() {
        Random random = new Random(1);
        for (int row = 0; row < 1000; row++) {
            byte[] value = new byte[1000];
            random.nextBytes(value);
            apply(new Effect(Kind.PUT, key("a" + row), ByteString.copyFrom(value)));
        }
        checkpoint();
        for (int row = 1; row < 1000; row++) {
            apply(effect(Kind.DELETE, "a" + row, ""));
        }
        checkpoint();

        await().atMost(Duration.ofMinutes(1))
                .until(() -> disk.list(ROWS).stream()
                        .allMatch(name ->
                                root.resolve(ROWS).resolve(name).toFile().length() < 500_000));
        assertThat(rows.database().get(key("a0")).size()).isEqualTo(1000);
    }

    /** Spoils a block in the middle, which opening the database does not read. */
    private void spoilTheOnlyTable() {
        Random random = new Random(1);
        for (int row = 1000; row < 2000; row++) {
            byte[] value = new byte[row == 1000 ? 20_000 : 100];
            random.nextBytes(value);
            // Rows that may replace others would make a merge due, which could write a sound copy of the table.
            apply(new Effect(Kind.INSERT, key("a" + row), ByteString.copyFrom(value)));
        }
        apply(effect(Kind.PUT, "a0", "x".repeat(5000)));
        checkpoint();
        try (Disk.File file = disk.open(onlyTable())) {
            file.write(10_000, ByteBuffer.wrap(new byte[16]));
        }
    }

    private String onlyTable() {
        return ROWS + "/"
                + disk.list(ROWS).stream()
                        .filter(name -> name.endsWith(Database.IMMUTABLE_SUFFIX))
                        .findFirst()
                        .orElseThrow();
    }
}
