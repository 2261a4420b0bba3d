package larkspur.saga;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import larkspur.rules.Rows;
import larkspur.rules.Transaction;
import larkspur.rules.v1.Call;
import larkspur.rules.v1.Envelope;
import org.jspecify.annotations.Nullable;

/** What a rule has decided. None of it touches the store until the rule has returned, and then all joins one entry. */
final class Effects implements Transaction {
    /** A null value deletes. A fresh row is one that the store does not have. */
    private record Write(@Nullable ByteString value, boolean fresh) {}

    private final Reign reign;
    private final Rows store;
    private final Map<ByteString, Write> writes = new LinkedHashMap<>(8);
    private final List<Runnable> afterWrites = new ArrayList<>();
    private final List<ByteString> awaited = new ArrayList<>();
    private final long wallMillis;

    Effects(Reign reign) {
        this.reign = reign;
        this.store = reign.rows();
        this.wallMillis = reign.world().wallClock().millis();
    }

    void apply() {
        writes.forEach((key, write) -> {
            if (write.value() == null) {
                store.delete(key);
            } else if (write.fresh()) {
                store.insert(key, write.value());
            } else {
                store.put(key, write.value());
            }
            reign.watchers().changed(key);
        });
        afterWrites.forEach(Runnable::run);
    }

    /** The rows whose change the rule would rather wait for. */
    List<ByteString> awaited() {
        return awaited;
    }

    @Override
    public @Nullable ByteString get(ByteString key) {
        Write write = writes.isEmpty() ? null : writes.get(key);
        return write == null ? store.get(key) : write.value();
    }

    @Override
    public void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor) {
        store.scan(from, to, visitor);
    }

    @Override
    public void insert(ByteString key, ByteString value) {
        write(key, value, true);
    }

    @Override
    public void put(ByteString key, ByteString value) {
        write(key, value, false);
    }

    @Override
    public void delete(ByteString key) {
        write(key, null, false);
    }

    @Override
    public void deleteRange(ByteString from, ByteString to) {
        afterWrites.add(() -> store.deleteRange(from, to));
    }

    @Override
    public int shard() {
        return reign.id().shard();
    }

    @Override
    public void publish(Envelope event) {
        afterWrites.add(() -> reign.outbox().add(event));
    }

    @Override
    public void call(Call call) {
        Dispatcher dispatcher = reign.dispatcher();
        dispatcher.check(call);
        afterWrites.add(() -> dispatcher.add(call));
    }

    @Override
    public List<Envelope> parked(ByteString subject) {
        return Inbox.parked(this, subject);
    }

    @Override
    public List<Envelope> takeParked(ByteString subject) {
        return Inbox.takeParked(this, subject);
    }

    @Override
    public void redeliver(Envelope event) {
        afterWrites.add(() -> reign.inbox().handle(event, 0));
    }

    @Override
    public void awaitChange(ByteString key) {
        awaited.add(key);
    }

    @Override
    public long wallMillis() {
        return wallMillis;
    }

    @Override
    public long elapsedMillis() {
        return reign.elapsedMillis();
    }

    @Override
    public RandomGenerator random() {
        return reign.world().random();
    }

    /** Only the transaction's first write to a row knows what the store holds. */
    private void write(ByteString key, @Nullable ByteString value, boolean fresh) {
        writes.merge(key, new Write(value, fresh), (first, _) -> new Write(value, first.fresh()));
    }
}
