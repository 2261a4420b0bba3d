package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import larkspur.engine.v1.OutboxBounds;
import larkspur.engine.v1.StoreHeader;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.RecordWriter;
import larkspur.spi.Rows;
import larkspur.spi.Table;
import org.jspecify.annotations.Nullable;

/**
 * The runtime's numbers for one store: its clock, the outbox's bounds, the inbox's marks and the last task's number. They share
 * a row, which joins each entry that changes any of them.
 *
 * <p>The clock tells how long the store has had a leader. Back-off, budgets and the expiry of keys run on it, so no node's time
 * of day can hurry or stop them. Each leader carries on from the last reading that was committed.
 */
public final class Header {
    private static final Table<StoreHeader> HEADER = new Table<>('H', StoreHeader.getDefaultInstance());

    /** A store of format 3 has no slots, one of format 4 has slots and rows with fewer fields, and one of format 5 has no fence. */
    private static final int OLDEST_FORMAT = 3;

    private static final int FORMAT = 6;

    /** How Protocol Buffers begin that field, which is a varint. */
    private static final int CLOCK_TAG = StoreHeader.ELAPSED_MILLIS_FIELD_NUMBER << 3;

    private static final int TASKS_RESERVED_AT_A_TIME = 1 << 14;

    private final Loop loop;
    private final Rows rows;
    private final Runnable requestSeal;
    private final long startNanos;
    private final long startMillis;
    private final long[] marks = new long[TableByte.MOST_SERVICES];
    private final long[] acknowledged = new long[TableByte.MOST_SERVICES];
    private final boolean lostEvents;
    private OptionalLong lastBeforeColdStart;
    private boolean awaitsSiblingFences;
    private long savedMillis;
    private long lastBatch;
    private long trimmed;
    private long lastTask;
    /** It is stored in place of the last task's number, so that a new task seldom changes the row. The next leader goes on from it. */
    private long reservedTask;

    private long superseded;
    private int recoveredIn;
    private int services;
    private List<Integer> upgradedNodes;
    private boolean changed;

    /** The row's other fields as they were last encoded, unless one has changed. Mostly only the clock has. */
    private @Nullable ByteString besideClock;

    Header(Loop loop, Rows rows, boolean coldStart, Runnable requestSeal) {
        StoreHeader stored = HEADER.get(rows, ByteString.EMPTY);
        if (stored != null && (stored.getFormat() < OLDEST_FORMAT || stored.getFormat() > FORMAT)) {
            throw new IllegalStateException("a store has format " + stored.getFormat()
                    + ", and this version reads only " + OLDEST_FORMAT + " to " + FORMAT);
        }
        StoreHeader row = stored == null ? StoreHeader.getDefaultInstance() : stored;
        this.loop = loop;
        this.rows = rows;
        this.requestSeal = requestSeal;
        this.startNanos = loop.nanoTime();
        this.startMillis = row.getElapsedMillis();
        this.savedMillis = startMillis;
        this.lastBatch = row.getOutbox().getLast();
        this.trimmed = row.getOutbox().getTrimmed();

        this.lastTask = row.getLastTask();
        this.reservedTask = lastTask;
        this.superseded = row.getOutbox().getSuperseded();
        this.recoveredIn = row.getRecoveredIn();
        this.services = row.getServices();
        this.upgradedNodes = row.getUpgradedNodesList();
        this.lostEvents = row.getLostEvents() || row.getOutbox().getStoppedCount() > 0;
        this.awaitsSiblingFences = row.getAwaitsSiblingFences() || (coldStart && stored != null);
        if (row.getOutbox().hasLastBeforeColdStart()) {
            this.lastBeforeColdStart = OptionalLong.of(row.getOutbox().getLastBeforeColdStart());
        } else {
            this.lastBeforeColdStart = coldStart && stored != null ? OptionalLong.of(lastBatch) : OptionalLong.empty();
        }
        List<Long> heard = row.getOutbox().getAcknowledgedList();
        Arrays.setAll(acknowledged, subscriber -> subscriber < heard.size() ? heard.get(subscriber) : 0);
        Arrays.setAll(marks, sender -> sender < row.getInboxMarksCount() ? row.getInboxMarks(sender) : 0);
        change();
    }

    /** Whether a leader has ever run the service with this number on the group. */
    public static boolean isIn(Store group, int service) {
        return group.get(keyOf(service)) != null;
    }

    static ByteString keyOf(int service) {
        return Bytes.ofByte(TableByte.of(service, HEADER.name()));
    }

    public long elapsedMillis() {
        return startMillis + (loop.recentNanos() - startNanos) / 1_000_000;
    }

    /** The outbox holds the batches after {@link #trimmed}, up to this one. */
    public long lastBatch() {
        return lastBatch;
    }

    public long nextBatch() {
        change();
        return ++lastBatch;
    }

    public long trimmed() {
        return trimmed;
    }

    public void trimTo(long batch) {
        change();
        trimmed = batch;
    }

    public void emptyOutboxAt(long batch) {
        lastBatch = batch;
        trimTo(batch);
    }

    /** Whether an earlier release found that this store had been restored without the rest of its shard. */
    public boolean hasLostEvents() {
        return lostEvents;
    }

    /** Whether the store has had a cold start, and has not been compared with its shard's other groups since. */
    public boolean isUnchecked() {
        return lastBeforeColdStart.isPresent();
    }

    public void noteChecked() {
        change();
        lastBeforeColdStart = OptionalLong.empty();
    }

    /** Whether it has had a cold start, and has not heard since that its shard's other groups have installed their fences. */
    public boolean awaitsSiblingFences() {
        return awaitsSiblingFences;
    }

    public void noteSiblingsFenced() {
        change();
        awaitsSiblingFences = false;
    }

    /** The last batch that another group can have had. An unchecked store sends none, though it may make more. */
    public long lastBatchHandedOut() {
        return lastBeforeColdStart.orElse(lastBatch);
    }

    /** A mark that the subscriber has committed. */
    public long acknowledgedBy(int subscriber) {
        return acknowledged[subscriber];
    }

    /** The mark is stored with the next change, which is no later than the deletion of those batches. */
    public void acknowledge(int subscriber, long mark) {
        acknowledged[subscriber] = Math.max(acknowledged[subscriber], mark);
        besideClock = null;
    }

    /** The last batch that the inbox took from a sender. */
    public long markOf(int sender) {
        return marks[sender];
    }

    public void mark(int sender, long batch) {
        change();
        marks[sender] = batch;
    }

    /** One bit for the number of each service that any of the shard's nodes runs. */
    public int services() {
        return services;
    }

    /** The nodes that were last heard to run all of those, while others did not. */
    public List<Integer> upgradedNodes() {
        return upgradedNodes;
    }

    public void noteServices(int known, List<Integer> upgraded) {
        if (known != services || !upgraded.equals(upgradedNodes)) {
            change();
            services = known;
            upgradedNodes = upgraded;
        }
    }

    /** Recovery has replaced the work that the batches up to this one ask for. */
    public long superseded() {
        return superseded;
    }

    public int recoveredIn() {
        return recoveredIn;
    }

    /** Recovery is about to replace all the work that the store has asked for, or has been asked for before this timeline. */
    public void supersede(int timeline) {
        change();
        superseded = lastBatch;
        recoveredIn = Math.max(recoveredIn, timeline);
    }

    public long lastTask() {
        return lastTask;
    }

    public long nextTask() {
        if (++lastTask > reservedTask) {
            reservedTask += TASKS_RESERVED_AT_A_TIME;
            change();
        }
        return lastTask;
    }

    public void saveClockAfter(Duration age) {
        if (!changed && elapsedMillis() - savedMillis >= age.toMillis()) {
            save();
        }
    }

    void seal() {
        if (!changed) {
            return;
        }
        changed = false;
        savedMillis = elapsedMillis();
        if (besideClock == null) {
            besideClock = rowWithoutClock().toByteString();
        }
        RecordWriter row =
                new RecordWriter(0).append(besideClock).number(CLOCK_TAG).number(savedMillis);
        HEADER.encoded().put(rows, ByteString.EMPTY, row.view());
    }

    private StoreHeader rowWithoutClock() {
        StoreHeader.Builder row = StoreHeader.newBuilder()
                .setFormat(FORMAT)
                .setOutbox(OutboxBounds.newBuilder()
                        .setTrimmed(trimmed)
                        .setLast(lastBatch)
                        .setSuperseded(superseded))
                .setRecoveredIn(recoveredIn)
                .setLastTask(reservedTask)
                .setServices(services)
                .addAllUpgradedNodes(upgradedNodes)
                .setLostEvents(lostEvents)
                .setAwaitsSiblingFences(awaitsSiblingFences);
        lastBeforeColdStart.ifPresent(row.getOutboxBuilder()::setLastBeforeColdStart);
        for (long mark : marks) {
            row.addInboxMarks(mark);
        }
        if (Arrays.stream(acknowledged).anyMatch(mark -> mark != 0)) {
            Arrays.stream(acknowledged).forEach(row.getOutboxBuilder()::addAcknowledged);
        }
        return row.build();
    }

    /** What has changed commits with whatever else is written before the next seal. */
    private void change() {
        besideClock = null;
        save();
    }

    private void save() {
        if (!changed) {
            changed = true;
            requestSeal.run();
        }
    }
}
