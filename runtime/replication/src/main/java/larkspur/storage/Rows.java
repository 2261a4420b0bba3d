package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A replica's committed rows: recent effects in memory, over a database.
 *
 * <p>A checkpoint has two steps. {@link #freeze} sets the recent effects aside, and some time later {@link #write} stores
 * them. New rows that are deleted in between are left out, or every order that was in flight at the freeze would reach the
 * database. Such a checkpoint lacks rows that existed at its position. That is safe, because the entries that delete them
 * are committed, no effect depends on what it overwrites, and only a leader that has applied all committed entries reads.
 */
public final class Rows {
    /** How far the checkpoint has come. */
    public enum Stage {
        IDLE,
        FROZEN,
        /** Later deletes no longer take rows out of it. */
        RIPE,
        WRITING,
        /** The disk was full, and the write must be tried again. */
        PUT_OFF
    }

    /** A follower reads nothing, and storing this much at once costs half as much as entry by entry. It takes a fifth of a millisecond. */
    private static final int GATHERED_BYTES = 64 << 10;

    private final Database database;
    private final EffectBuffer incoming = new EffectBuffer();
    private final List<ByteString> gathered = new ArrayList<>();
    private long gatheredBytes;
    private @Nullable Draft draft;
    private Layer recent = new Layer();
    private Layer frozen = new Layer();
    private Stage stage = Stage.IDLE;
    private final Function<KeyView, @Nullable ByteString> belowRecent;
    private Position applied;
    private Position frozenAt;
    private Position checkpoint;
    /** What the last applied entry asks for, until it has been frozen. */
    private Cut cutAtApplied = Cut.NONE;

    private Cut frozenCut = Cut.NONE;

    public Rows(Database database) {
        this.database = database;
        Function<KeyView, @Nullable ByteString> stored = key -> database.get(key.toKey());
        belowRecent = key -> frozen.get(key, stored);
        checkpoint = database.checkpoint();
        frozenAt = checkpoint;
        applied = checkpoint;
    }

    /** In place of rows that had got this far and can't be used. Nothing may be applied to them, or read. */
    public static Rows lost(Position checkpoint) {
        return new Rows(new LostDatabase(checkpoint));
    }

    public boolean areLost() {
        return database instanceof LostDatabase;
    }

    public Database database() {
        return database;
    }

    public Position applied() {
        return applied;
    }

    /** The last durable checkpoint. */
    public Position checkpoint() {
        return checkpoint;
    }

    public Stage stage() {
        return stage;
    }

    /**
     * Whether the rows must be frozen before the next entry is applied, for this replica to seal the same files as its peers. With a full
     * disk that is not worth the wait.
     */
    public boolean isAtCut() {
        return cutAtApplied != Cut.NONE && stage != Stage.PUT_OFF;
    }

    /** The heap taken by what has been applied since the last freeze. */
    public long recentBytes() {
        return draft == null ? recent.heapBytes() + gatheredBytes : draft.committedRecentBytes();
    }

    /** The heap taken by what the checkpoint that is under way will write. */
    public long frozenBytes() {
        return frozen.heapBytes();
    }

    /** Applies a committed entry that no draft made. */
    public void apply(ByteString effects, Position entry) {
        if (!effects.isEmpty()) {
            gathered.add(effects);
            gatheredBytes += effects.size();
        }
        if (draft != null || gatheredBytes >= GATHERED_BYTES) {
            withCommittedRows(() -> {});
        }
        reach(entry, effects);
    }

    public void freeze() {
        withCommittedRows(() -> {
            advance(Stage.IDLE, Stage.FROZEN);
            Layer empty = frozen;
            frozen = recent;
            frozenAt = applied;
            frozenCut = cutAtApplied;
            cutAtApplied = Cut.NONE;
            recent = empty;
        });
    }

    /** Settles which rows the checkpoint leaves out: those that the entries up to {@link #applied} have deleted. */
    public void endRipening() {
        withCommittedRows(() -> advance(Stage.FROZEN, Stage.RIPE));
    }

    /** Stores what was frozen, and runs the task once that is durable. On a full disk it is {@link Stage#PUT_OFF put off}. */
    public void write(Worker worker, Runnable done) {
        if (stage == Stage.FROZEN) {
            endRipening();
        }
        advance(stage == Stage.PUT_OFF ? stage : Stage.RIPE, Stage.WRITING);
        Layer layer = frozen;
        Position position = frozenAt;
        Cut cut = frozenCut;
        worker.call(() -> tryToWrite(layer, position, cut), written -> {
            advance(Stage.WRITING, written ? Stage.IDLE : Stage.PUT_OFF);
            if (written) {
                frozen.clear();
                checkpoint = position;
                done.run();
            }
        });
    }

    /** Makes a whole checkpoint on the calling thread, for rows that no node is using. */
    public void checkpointNow() {
        freeze();
        database.write(frozen.effects(), frozenAt, frozenCut);
        advance(Stage.FROZEN, Stage.IDLE);
        frozen.clear();
        checkpoint = frozenAt;
    }

    private boolean tryToWrite(Layer layer, Position position, Cut cut) {
        try {
            database.write(layer.effects(), position, cut);
            return true;
        } catch (DiskFull _) {
            return false;
        }
    }

    /** Runs the action while the layers hold every committed effect, and no other. */
    private void withCommittedRows(Runnable action) {
        Runnable step = () -> {
            for (ByteString effects : gathered) {
                recent.prefetch(incoming.load(effects));
                store(incoming.readAfter(0), null);
            }
            gathered.clear();
            gatheredBytes = 0;
            incoming.clear();
            action.run();
        };
        if (draft == null) {
            step.run();
        } else {
            draft.beneath(step);
        }
    }

    private void advance(Stage from, Stage to) {
        if (stage != from) {
            throw new IllegalStateException("A checkpoint can't go from " + stage + " to " + to);
        }
        stage = to;
    }

    void attach(Draft next) {
        if (draft != null) {
            throw new IllegalStateException("The rows already have a draft");
        }
        withCommittedRows(() -> draft = next);
    }

    void detach(Draft discarded) {
        if (discarded.equals(draft)) {
            draft = null;
        }
    }

    void reach(Position entry, ByteString effects) {
        applied = entry;
        cutAtApplied = Cut.of(effects);
    }

    /** As {@link #recentBytes}, with a draft's writes. */
    long draftedBytes() {
        return recent.heapBytes();
    }

    void store(EffectReader effects, @Nullable Undo undo) {
        while (effects.next()) {
            switch (effects.kind()) {
                case INSERT, PUT -> recent.put(effects, undo);
                case DELETE -> delete(effects, undo);
                case DELETE_RANGE -> recent.deleteRange(effects.effect(), undo);
            }
        }
    }

    private void delete(EffectReader effect, @Nullable Undo undo) {
        if (recent.forgetNew(effect, undo)) {
            return;
        }
        if (stage == Stage.FROZEN && frozenCut == Cut.NONE && frozen.forgetNew(effect, undo)) {
            recent.forget(effect.toKey(), undo);
        } else {
            recent.put(effect, undo);
        }
    }

    /** Only for a draft. Without one, the layers lack the entries that are gathering. */
    @Nullable
    ByteString get(KeyView key) {
        return recent.get(key, belowRecent);
    }

    Cursor cursor(Key from, Key to) {
        return recent.over(frozen.over(database.cursor(from, to), from, to), from, to);
    }
}
