package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import larkspur.platform.RequestCounts;
import larkspur.replication.Store;
import larkspur.replication.v1.Fork;
import larkspur.replication.v1.LogPosition;
import org.jspecify.annotations.Nullable;

/** A store that passes everything on, for subclasses to change one thing. */
class SameStore implements Store {
    private final Store inner;

    SameStore(Store inner) {
        this.inner = inner;
    }

    @Override
    public @Nullable ByteString get(ByteString key) {
        return inner.get(key);
    }

    @Override
    public void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor) {
        inner.scan(from, to, visitor);
    }

    @Override
    public boolean tryReading(Runnable reads, Runnable retry) {
        return inner.tryReading(reads, retry);
    }

    @Override
    public <T> T readingBetween(long firstMillis, long lastMillis, Supplier<T> reads) {
        return inner.readingBetween(firstMillis, lastMillis, reads);
    }

    @Override
    public NavigableSet<Long> endsOfRuns(int table) {
        return inner.endsOfRuns(table);
    }

    @Override
    public void cutIfDue() {
        inner.cutIfDue();
    }

    @Override
    public void insert(ByteString key, ByteString value) {
        inner.insert(key, value);
    }

    @Override
    public void put(ByteString key, ByteString value) {
        inner.put(key, value);
    }

    @Override
    public void delete(ByteString key) {
        inner.delete(key);
    }

    @Override
    public void deleteRange(ByteString from, ByteString to) {
        inner.deleteRange(from, to);
    }

    @Override
    public void whenCommitted(Runnable task) {
        inner.whenCommitted(task);
    }

    @Override
    public void whenConfirmed(Runnable task) {
        inner.whenConfirmed(task);
    }

    @Override
    public void hurry() {
        inner.hurry();
    }

    @Override
    public RequestCounts requestCounts() {
        return inner.requestCounts();
    }

    @Override
    public long uncommittedBytes() {
        return inner.uncommittedBytes();
    }

    @Override
    public boolean strainsAFollower() {
        return inner.strainsAFollower();
    }

    @Override
    public boolean slowsAFollower() {
        return inner.slowsAFollower();
    }

    @Override
    public boolean isShortOfDisk() {
        return inner.isShortOfDisk();
    }

    @Override
    public long roomBytes() {
        return inner.roomBytes();
    }

    @Override
    public boolean isColdStart() {
        return inner.isColdStart();
    }

    @Override
    public boolean isBirth() {
        return inner.isBirth();
    }

    @Override
    public void setStanding(Standing standing) {
        inner.setStanding(standing);
    }

    @Override
    public LogPosition lastWrite() {
        return inner.lastWrite();
    }

    @Override
    public void fork(int shard) {
        inner.fork(shard);
    }

    @Override
    public boolean hasLearner() {
        return inner.hasLearner();
    }

    @Override
    public Optional<Fork> lastFork() {
        return inner.lastFork();
    }
}
