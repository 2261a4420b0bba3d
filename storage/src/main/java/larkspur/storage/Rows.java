package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.List;
import larkspur.storage.Effect.Kind;
import org.jspecify.annotations.Nullable;

/**
 * A replica's committed rows: recent effects in memory, over a database. In memory, {@link Kind#INSERT} marks a row that
 * no lower layer shows, so that deleting it leaves nothing behind.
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
        WRITING
    }

    private final Database database;
    private Layer recent = new Layer();
    private Layer frozen = new Layer();
    private Stage stage = Stage.IDLE;
    private Position applied;
    private Position frozenAt;
    private Position checkpoint;

    public Rows(Database database) {
        this.database = database;
        checkpoint = database.checkpoint();
        frozenAt = checkpoint;
        applied = checkpoint;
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

    /** The heap taken by what has been applied since the last freeze. */
    public long recentBytes() {
        return recent.heapBytes();
    }

    public void apply(List<Effect> effects, Position entry) {
        for (Effect effect : effects) {
            switch (effect.kind()) {
                case INSERT, PUT -> put(effect);
                case DELETE -> delete(effect);
                case DELETE_RANGE -> recent.add(effect);
            }
        }
        applied = entry;
    }

    private void put(Effect effect) {
        Kind old = recent.kind(effect.key());
        Kind kind = old == Kind.INSERT ? Kind.INSERT : Kind.PUT;
        recent.add(old == null ? effect : new Effect(kind, effect.key(), effect.value()));
    }

    private void delete(Effect effect) {
        Key key = effect.key();
        Kind old = recent.kind(key);
        if (old == Kind.INSERT) {
            recent.remove(key);
        } else if (stage == Stage.FROZEN && frozen.kind(key) == Kind.INSERT) {
            frozen.remove(key);
            if (old != null) {
                recent.remove(key);
            }
        } else {
            recent.add(effect);
        }
    }

    public void freeze() {
        advance(Stage.IDLE, Stage.FROZEN);
        frozen = recent;
        frozenAt = applied;
        recent = new Layer();
    }

    /** Stores what was frozen, and runs the task once that is durable. */
    public void write(Worker worker, Runnable done) {
        advance(Stage.FROZEN, Stage.WRITING);
        Layer layer = frozen;
        Position position = frozenAt;
        worker.run(() -> database.write(layer.effects(), position), () -> {
            advance(Stage.WRITING, Stage.IDLE);
            frozen = new Layer();
            checkpoint = position;
            done.run();
        });
    }

    private void advance(Stage from, Stage to) {
        if (stage != from) {
            throw new IllegalStateException("A checkpoint can't go from " + stage + " to " + to);
        }
        stage = to;
    }

    @Nullable
    ByteString get(Key key) {
        Effect effect = recent.find(key);
        if (effect == null) {
            effect = frozen.find(key);
        }
        return effect == null ? database.get(key) : Layer.valueAfter(effect);
    }

    Cursor cursor(int table, Key to) {
        return recent.over(frozen.over(database.cursor(to), table, to), table, to);
    }
}
