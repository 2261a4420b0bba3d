package larkspur.replication;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import larkspur.platform.Network;
import larkspur.platform.RequestCounts;
import larkspur.replication.v1.ColdStart;
import larkspur.replication.v1.Fork;
import larkspur.replication.v1.LoadReport;
import larkspur.replication.v1.LogPosition;
import larkspur.replication.v1.Membership;
import larkspur.replication.v1.Room;
import larkspur.storage.Cut;
import larkspur.storage.Draft;
import larkspur.storage.Effect.Kind;
import larkspur.storage.Key;
import larkspur.storage.NotCached;
import larkspur.storage.Position;
import larkspur.storage.Rows;
import larkspur.storage.Span;
import larkspur.storage.Worker;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store during one term. Each entry is appended within the call that seals it, and the replica deposes this object before
 * anything else can run in a later term. So the log holds a term's entries without a gap, or a prefix of them.
 */
final class LeaderStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderStore.class);

    /** An entry travels in one message, which also needs room for its own fields. */
    private static final int MOST_ENTRY_BYTES = Network.MOST_MESSAGE_BYTES - (1 << 20);

    /** One tick's tasks, which wait for an index to be applied and perhaps for a quorum's word. */
    private record Waiting(long index, @Nullable Future<?> confirmation, List<Runnable> tasks) {}

    private final Consensus consensus;
    private final Rows rows;
    private final Supplier<Worker> readers;
    private final GroupWork work;
    private final Draft draft;
    private final Runnable requestSeal;
    private final Runnable requestEarlySeal;
    private final boolean coldStart;
    private final boolean birth;
    private final UncheckedStart start;
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    /** Joins the leader's first write, since only that write makes the cold start count. */
    private @Nullable ColdStart unwritten;

    private @Nullable Leader leader;
    private List<Runnable> tasks = new ArrayList<>();
    private @Nullable ByteString change;
    private OptionalInt wantedFork = OptionalInt.empty();

    /** The term's last entry, once it has been appended. */
    private @Nullable Fork fork;

    private long lastIndex;
    /** The cut that is to begin the entry after the open one. */
    private Cut wantedCut = Cut.NONE;
    /** The entry that begins with this term's last cut. */
    private long cutIndex;

    private LogPosition lastWrite;
    private boolean writing;
    private boolean wantsSeal;
    private boolean wantsConfirmation;
    private int hurriedTasks;
    private boolean held;
    private long leftInPulseBytes;
    private boolean shortOfDisk;
    private List<LoadReport> followerLoads = List.of();
    private Room room = Room.ROOM_ENOUGH;
    private Standing standing = Standing.CHECKED;
    private boolean deposed;

    LeaderStore(
            Consensus consensus,
            Rows rows,
            Supplier<Worker> readers,
            GroupWork work,
            StartGate gate,
            UncheckedStart start,
            Runnable requestSeal,
            Runnable requestEarlySeal) {
        this.readers = readers;
        this.work = work;
        this.start = start;
        this.consensus = consensus;
        this.rows = rows;
        this.draft = new Draft(rows);
        this.coldStart = !ColdStartRow.settles(draft, gate.doubts());
        this.birth = coldStart
                && gate.isNewborn()
                && gate.doubts().stream().allMatch(doubt -> doubt.getEpoch() == Epochs.FIRST);
        this.unwritten = coldStart ? gate.coldStart() : null;
        this.requestSeal = requestSeal;
        this.requestEarlySeal = requestEarlySeal;
        this.lastIndex = rows.applied().index();
        this.lastWrite = LastWriteRow.read(draft);
    }

    void handTo(Function<Store, Leader> onLeading) {
        leader = onLeading.apply(this);
    }

    @Override
    public @Nullable ByteString get(ByteString key) {
        requireTerm();
        work.countRow();
        return draft.get(key);
    }

    @Override
    public void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor) {
        requireTerm();
        draft.scan(Key.of(from), Key.of(to), (key, value) -> {
            work.countRow();
            return visitor.test(key, value);
        });
    }

    @Override
    public boolean tryReading(Runnable reads, Runnable retry) {
        rows.database().allowWaiting(false);
        try {
            reads.run();
            return true;
        } catch (NotCached miss) {
            work.countFetch();
            readers.get().run(miss::fetch, () -> {
                if (!deposed) {
                    retry.run();
                }
            });
            return false;
        } finally {
            rows.database().allowWaiting(true);
        }
    }

    @Override
    public <T> T readingBetween(long firstMillis, long lastMillis, Supplier<T> reads) {
        return draft.readingWithin(new Span(firstMillis, lastMillis), reads);
    }

    @Override
    public NavigableSet<Long> endsOfRuns(int table) {
        return rows.database().endsOfRuns(table);
    }

    @Override
    public void cutIfDue() {
        // During a checkpoint the cut would hold this leader up. One that has just been written shows no cut as due.
        if (wantedCut == Cut.NONE
                && rows.checkpoint().index() >= cutIndex
                && rows.stage() == Rows.Stage.IDLE
                && room == Room.ROOM_ENOUGH) {
            wantedCut = rows.database().dueCut();
            if (wantedCut != Cut.NONE) {
                joinTick();
            }
        }
    }

    @Override
    public void insert(ByteString key, ByteString value) {
        write(Kind.INSERT, key, value);
    }

    @Override
    public void put(ByteString key, ByteString value) {
        write(Kind.PUT, key, value);
    }

    @Override
    public void delete(ByteString key) {
        write(Kind.DELETE, key, ByteString.EMPTY);
    }

    @Override
    public void deleteRange(ByteString from, ByteString to) {
        write(Kind.DELETE_RANGE, from, to);
    }

    private void write(Kind kind, ByteString key, ByteString value) {
        joinTick();
        writing = true;
        draft.write(kind, key, value);
    }

    @Override
    public void whenCommitted(Runnable task) {
        joinTick();
        tasks.add(task);
    }

    @Override
    public void whenConfirmed(Runnable task) {
        whenCommitted(task);
        wantsConfirmation = true;
    }

    @Override
    public void fork(int shard) {
        wantedFork = OptionalInt.of(shard);
    }

    @Override
    public boolean hasLearner() {
        Membership members = consensus.members();
        return members.getLearnersCount() > 0 || members.getPairCount() > 0 || members.hasAway();
    }

    @Override
    public Optional<Fork> lastFork() {
        return Optional.ofNullable(ForkRow.in(draft));
    }

    @Override
    public void hurry() {
        hurriedTasks++;
        requestEarlySeal.run();
    }

    /** Whether a seal may send to the followers. A leader that will write at the seal has asked for it with a task of its own. */
    boolean needsRound() {
        return writing || wantsConfirmation || tasks.size() > hurriedTasks;
    }

    @Override
    public RequestCounts requestCounts() {
        return work.requests();
    }

    @Override
    public long uncommittedBytes() {
        return draft.uncommittedBytes();
    }

    @Override
    public boolean isColdStart() {
        return coldStart;
    }

    @Override
    public boolean isBirth() {
        return birth;
    }

    @Override
    public void setStanding(Standing now) {
        standing = now;
    }

    boolean isChecked() {
        return standing == Standing.CHECKED;
    }

    @Override
    public LogPosition lastWrite() {
        return lastWrite;
    }

    @Override
    public long roomBytes() {
        return room == Room.ROOM_ENOUGH ? leftInPulseBytes - uncommittedBytes() : 0;
    }

    @Override
    public boolean isShortOfDisk() {
        return shortOfDisk;
    }

    @Override
    public boolean strainsAFollower() {
        return followerLoads.stream().anyMatch(LoadReport::getStrained);
    }

    @Override
    public boolean slowsAFollower() {
        return followerLoads.stream().anyMatch(LoadReport::getSlowAccepts);
    }

    void setFollowerLoads(List<LoadReport> reports) {
        followerLoads = reports;
    }

    /** @param now the room that the group has */
    void setRoom(Room now, DiskPressure own) {
        leftInPulseBytes = own.bytesForAPulse();
        shortOfDisk = own.isShort();
        room = now;
    }

    private void joinTick() {
        requireTerm();
        if (!wantsSeal) {
            wantsSeal = true;
            requestSeal.run();
        }
    }

    private void requireTerm() {
        if (deposed) {
            throw new IllegalStateException("A store was used after its leader was deposed");
        }
    }

    /**
     * While too much is in flight, or a log has no room, writes go on gathering in the open entry. So they do until a change of members
     * has committed, so that the voters who count for a write are never in doubt.
     */
    private boolean canSeal() {
        return wantsSeal
                && !held
                && change == null
                && fork == null
                && room != Room.ROOM_LOG_WAITS
                && waiting.size() < Consensus.MOST_IN_FLIGHT;
    }

    void seal() {
        if (leader == null || !canSeal()) {
            return;
        }
        leader.sealing();
        if (writing) {
            writing = false;
            LogPosition entry = Positions.write(consensus.term(), lastIndex + 1);
            LastWriteRow.write(draft, entry);
            if (!isChecked()) {
                start.write(draft, entry, standing == Standing.REFUSED);
            }
            if (unwritten != null) {
                ColdStartRow.write(draft, unwritten);
                unwritten = null;
            }
        }
        ByteString effects = draft.seal();
        if (effects != null && effects.size() > MOST_ENTRY_BYTES) {
            // None of these writes has been answered, and the end of the term takes them back.
            LOG.error(
                    "A leader has written {} bytes at once, which no follower could take. It drops them and steps down",
                    effects.size());
            consensus.stepDown();
            return;
        }
        Future<?> confirmation = null;
        if (effects != null) {
            // To commit this entry, a majority must acknowledge this leader after every call of this tick.
            lastIndex = consensus.append(effects);
            leftInPulseBytes -= effects.size();
        } else if (wantsConfirmation) {
            confirmation = consensus.confirm();
        }
        waiting.add(new Waiting(lastIndex, confirmation, tasks));
        tasks = new ArrayList<>(tasks.size() + tasks.size() / 2);
        wantsSeal = false;
        wantsConfirmation = false;
        hurriedTasks = 0;
        if (wantedFork.isPresent()) {
            fork = Fork.newBuilder()
                    .setShard(wantedFork.getAsInt())
                    .setPosition(Positions.write(consensus.term(), ++lastIndex))
                    .setMembers(consensus.members())
                    .build();
            consensus.append(ForkRow.entryOf(fork));
            waiting.add(new Waiting(lastIndex, null, List.of()));
        } else if (wantedCut != Cut.NONE) {
            joinTick();
            writing = true;
            wantedCut.begin(draft);
            wantedCut = Cut.NONE;
            cutIndex = lastIndex + 1;
        }
    }

    /** This term's fork, once it has been applied. */
    @Nullable
    Fork appliedFork() {
        return fork != null && rows.applied().index() == lastIndex ? fork : null;
    }

    /** Appends a change of members, as an entry of its own. The store must be drained, so that it is the next to commit. */
    void change(Membership next) {
        change = consensus.change(next);
        waiting.add(new Waiting(++lastIndex, null, List.of()));
    }

    void commit(Position entry) {
        if (fork != null && entry.index() == lastIndex) {
            rows.apply(ForkRow.entryOf(fork), entry);
        } else if (change == null) {
            draft.commit(entry);
            lastWrite = Positions.write(entry);
        } else {
            rows.apply(change, entry);
            change = null;
        }
    }

    /** Returns whether any tick's tasks were ready. */
    boolean runReadyTasks() {
        boolean ran = false;
        while (!waiting.isEmpty() && isReady(waiting.element())) {
            ran = true;
            // A loop of its own, since in forEach this call would share its profile with all others.
            for (Runnable task : waiting.remove().tasks) {
                task.run();
            }
        }
        if (canSeal()) {
            requestSeal.run();
        }
        return ran;
    }

    private boolean isReady(Waiting tick) {
        if (tick.index > rows.applied().index()) {
            return false;
        }
        return tick.confirmation == null
                || switch (tick.confirmation.state()) {
                    case SUCCESS -> true;
                    case RUNNING -> false;
                    case FAILED, CANCELLED ->
                        throw new IllegalStateException(
                                "MicroRaft refused its leader a read", tick.confirmation.exceptionNow());
                };
    }

    /** While held it seals nothing, so that what is in flight can finish before a hand-over or a change. */
    void hold(boolean hold) {
        held = hold;
        if (!deposed && canSeal()) {
            requestSeal.run();
        }
    }

    boolean isIdle() {
        return isDrained() && !wantsSeal;
    }

    boolean isDrained() {
        return waiting.isEmpty();
    }

    void depose() {
        deposed = true;
        draft.discard();
        if (leader != null) {
            leader.deposed();
        }
    }
}
