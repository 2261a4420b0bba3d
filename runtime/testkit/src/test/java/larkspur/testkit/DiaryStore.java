package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import larkspur.storage.Cut;
import larkspur.storage.Database;
import larkspur.storage.Draft;
import larkspur.storage.Effect;
import larkspur.storage.Key;
import larkspur.storage.Merges;
import larkspur.storage.Position;
import larkspur.storage.Rows;
import larkspur.storage.SealedName;
import larkspur.storage.Sealing;
import larkspur.storage.SortedEngine;
import larkspur.storage.Span;

/** A leader's rows of a {@link Diary} in the real engine, and the rows that it should have. Merges run within the call that makes them due. */
final class DiaryStore implements AutoCloseable {
    static final String FOLDER = "rows";
    static final int WRITERS = 12;
    static final int FILE_BYTES = 9000;

    final SimulatedDisk disk;
    final NavigableMap<ByteString, ByteString> expected = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    final Rows rows;
    final Draft draft;
    int minute = 100;

    DiaryStore(SimulatedDisk disk) {
        this(disk, Diary.sealing(Long.MAX_VALUE, FILE_BYTES));
    }

    DiaryStore(SimulatedDisk disk, Sealing sealing) {
        this.disk = disk;
        this.rows = new Rows(open(disk, sealing));
        this.draft = new Draft(rows);
    }

    static Database open(SimulatedDisk disk, Sealing sealing) {
        return new SortedEngine(disk, new Merges(Runnable::run, Runnable::run, _ -> false), sealing)
                .open(FOLDER, () -> {});
    }

    static List<String> sealedNames(SimulatedDisk disk) {
        return disk.list(FOLDER).stream().filter(SealedName::is).toList();
    }

    void put(ByteString key, ByteString row) {
        draft.write(expected.put(key, row) == null ? Effect.Kind.INSERT : Effect.Kind.PUT, key, row);
    }

    void delete(ByteString key) {
        expected.remove(key);
        draft.write(Effect.Kind.DELETE, key, ByteString.EMPTY);
    }

    void deleteRange(ByteString from, ByteString to) {
        expected.subMap(from, to).clear();
        draft.write(Effect.Kind.DELETE_RANGE, from, to);
    }

    /** Returns the entry. */
    ByteString commit() {
        ByteString entry = Objects.requireNonNull(draft.seal());
        draft.commit(new Position(1, rows.applied().index() + 1));
        return entry;
    }

    void cut(Cut cut) {
        cut.begin(draft);
        commit();
        rows.checkpointNow();
    }

    /** Gives each writer an entry in each of some new minutes, with a ticket, and seals them. */
    void live(Random random, int minutes, Cut cut) {
        for (int left = minutes; left > 0; left--) {
            minute++;
            for (int writer = 0; writer < WRITERS; writer++) {
                put(Diary.entry(writer, minute), Diary.row(Diary.FINISHED, 0, text(random)));
                put(ticket(writer, minute), Diary.row(Diary.FINISHED, minute, text(random)));
            }
        }
        commit();
        cut(cut);
    }

    static ByteString ticket(int writer, int minute) {
        return Diary.keyIn(Diary.TICKETS, (writer * 100_003 + minute) * 0x9E3779B9);
    }

    /** No compression hides it. */
    static byte[] text(Random random) {
        byte[] text = new byte[random.nextInt(40, 200)];
        random.nextBytes(text);
        return text;
    }

    /** A new row, or a late change, an erasure or a delete of an old one. A key that has been deleted never comes back. */
    void writeAtRandom(Random random) {
        int writer = random.nextInt(WRITERS);
        ByteString old = expected.ceilingKey(
                random.nextBoolean()
                        ? Diary.entry(writer, random.nextInt(minute))
                        : ticket(writer, random.nextInt(minute)));
        int choice = random.nextInt(200);
        if (choice < 150 || old == null) {
            minute++;
            byte state = random.nextInt(8) == 0 ? Diary.OPEN : Diary.FINISHED;
            put(Diary.entry(writer, minute), Diary.row(state, random.nextInt(10) == 0 ? 30 : 0, text(random)));
            put(ticket(writer, minute), Diary.row(Diary.FINISHED, minute, text(random)));
            put(Diary.keyIn(Diary.UNSEALED, writer), Diary.row(Diary.FINISHED, 0, text(random)));
        } else if (choice < 185) {
            ByteString before = Objects.requireNonNull(expected.get(old));
            byte state = before.byteAt(0) == Diary.ERASED ? Diary.ERASED : (byte) random.nextInt(3);
            put(old, Diary.row(state, (int) (Diary.millisIn(before) / Diary.MINUTE), text(random)));
        } else if (choice < 199) {
            delete(old);
        } else {
            deleteRange(Diary.writer(writer), Diary.writer(writer + 2));
        }
    }

    List<Map.Entry<ByteString, ByteString>> scan(ByteString from, ByteString to, int limit) {
        List<Map.Entry<ByteString, ByteString>> found = new ArrayList<>();
        draft.scan(Key.of(from), Key.of(to), (key, row) -> found.add(Map.entry(key, row)) && found.size() < limit);
        return found;
    }

    void checkAllRows() {
        for (int table : List.of(Diary.ENTRIES, Diary.TICKETS, Diary.UNSEALED)) {
            checkScan(startOf(table), startOf(table + 1), Integer.MAX_VALUE);
        }
        expected.forEach((key, row) -> assertThat(draft.get(key)).isEqualTo(row));
    }

    void checkAtRandom(Random random) {
        int writer = random.nextInt(WRITERS);
        int when = random.nextInt(100, minute + 2);
        ByteString entry = Diary.entry(writer, when);
        assertThat(draft.get(entry)).isEqualTo(expected.get(entry));
        checkScan(
                random.nextBoolean() ? entry : Diary.writer(writer), Diary.afterWriter(writer), random.nextInt(1, 30));
        Span instant = new Span(when * Diary.MINUTE, when * Diary.MINUTE);
        assertThat(draft.readingWithin(instant, () -> draft.get(ticket(writer, when))))
                .isEqualTo(expected.get(ticket(writer, when)));
        checkSearch(when * Diary.MINUTE, (when + random.nextInt(40)) * Diary.MINUTE);
    }

    private void checkScan(ByteString from, ByteString to, int limit) {
        assertThat(scan(from, to, limit))
                .isEqualTo(expected.subMap(from, to).entrySet().stream()
                        .limit(limit)
                        .toList());
    }

    /** It must find the rows of those times, and whatever else it finds must be up to date. */
    private void checkSearch(long first, long last) {
        ByteString from = startOf(Diary.ENTRIES);
        ByteString to = startOf(Diary.ENTRIES + 1);
        var found = draft.readingWithin(new Span(first, last), () -> scan(from, to, Integer.MAX_VALUE));
        found.forEach(row -> assertThat(row.getValue()).isEqualTo(expected.get(row.getKey())));
        expected.subMap(from, to).forEach((key, row) -> {
            long latest = Diary.millisOfEntry(key);
            long earliest = latest - Diary.millisIn(row);
            if ((first <= latest && latest <= last) || (first <= earliest && earliest <= last)) {
                assertThat(found).contains(Map.entry(key, row));
            }
        });
    }

    static ByteString startOf(int table) {
        return ByteString.copyFrom(new byte[] {(byte) table});
    }

    @Override
    public void close() {
        rows.database().close();
    }
}
