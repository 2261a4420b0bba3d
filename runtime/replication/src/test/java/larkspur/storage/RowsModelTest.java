package larkspur.storage;

import static larkspur.storage.Fixtures.IMMEDIATE;
import static larkspur.storage.Fixtures.key;
import static larkspur.storage.Fixtures.scan;
import static larkspur.storage.Fixtures.text;
import static larkspur.storage.Fixtures.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import larkspur.storage.Effect.Kind;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows on real files read like one sorted map, through checkpoints, lost terms, spells as a follower and restarts. */
class RowsModelTest {
    private record Sealed(ByteString entry, NavigableMap<String, String> after) {}

    private final Random random = new Random(1);
    private final List<ByteString> log = new ArrayList<>();
    private final Queue<Sealed> sealed = new ArrayDeque<>();
    private NavigableMap<String, String> model = new TreeMap<>();
    private NavigableMap<String, String> committed = new TreeMap<>();
    private StoreFolder folder;
    private Rows rows;
    private Draft draft;

    /** The stems make scans that cross the prefixes of the files' filters, that lie within one, and that do both. */
    @ParameterizedTest
    @ValueSource(strings = {"", "-stem", "-s"})
    void layersReadLikeOneSortedMap(String stem, @TempDir Path root) {
        try (FileDisk disk = new FileDisk(root)) {
            SortedEngine engine = new SortedEngine(disk, Fixtures.MERGES);
            folder = new StoreFolder(disk, engine, "s");
            rows = folder.recover(true);
            draft = new Draft(rows);
            for (int step = 0; step < 40_000; step++) {
                String table = (random.nextBoolean() ? "a" : "b") + stem;
                int number = random.nextInt(100, 180);
                String key = table + number;
                String to = table + (number + random.nextInt(30));
                act(key, to, "v" + step);
                check(key, to);
            }
            rows.database().close();
        }
    }

    private void act(String key, String to, String value) {
        int choice = random.nextInt(1000);
        if (choice < 300) {
            boolean absent = model.put(key, value) == null;
            write(draft, absent && choice < 250 ? Kind.INSERT : Kind.PUT, key, value);
        } else if (choice < 600) {
            model.remove(key);
            write(draft, Kind.DELETE, key, "");
        } else if (choice < 605) {
            model.subMap(key, to).clear();
            write(draft, Kind.DELETE_RANGE, key, to);
        } else if (choice < 700) {
            ByteString entry = draft.seal();
            if (entry != null) {
                sealed.add(new Sealed(entry, new TreeMap<>(model)));
            }
        } else if (choice < 810 && !sealed.isEmpty()) {
            draft.commit(commitOldest());
        } else if (choice >= 995) {
            advanceCheckpoint();
        } else if (choice >= 990) {
            loseTerm(choice == 990);
        }
    }

    private Position commitOldest() {
        Sealed oldest = sealed.remove();
        committed = oldest.after;
        log.add(oldest.entry);
        return new Position(1, log.size());
    }

    private void advanceCheckpoint() {
        if (rows.stage() == Rows.Stage.FROZEN) {
            rows.write(IMMEDIATE, () -> {});
        } else if (!rows.applied().equals(rows.checkpoint())) {
            rows.freeze();
        }
    }

    /** The next leader commits some of what was sealed, and this replica follows it before it leads again. */
    private void loseTerm(boolean restart) {
        draft.discard();
        while (!sealed.isEmpty() && random.nextInt(4) > 0) {
            commitOldest();
        }
        sealed.clear();
        model = new TreeMap<>(committed);
        if (restart) {
            rows.database().close();
            rows = folder.recover(true);
        }
        for (int index = (int) rows.applied().index(); index < log.size(); index++) {
            rows.apply(log.get(index), new Position(1, index + 1));
            if (random.nextInt(20) == 0) {
                advanceCheckpoint();
            }
        }
        draft = new Draft(rows);
    }

    private void check(String key, String to) {
        assertThat(draft.get(text(key))).isEqualTo(model.containsKey(key) ? text(model.get(key)) : null);
        assertThat(draft.get(text(to))).isEqualTo(model.containsKey(to) ? text(model.get(to)) : null);
        if (random.nextInt(10) == 0) {
            assertThat(scan(draft, key, to, 5))
                    .isEqualTo(model.subMap(key, to).entrySet().stream()
                            .map(Object::toString)
                            .limit(5)
                            .toList());
        }
    }
}
