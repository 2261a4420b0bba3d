package larkspur.backup;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.archive.StoreWorker;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainState;
import larkspur.backup.v1.ChainStateOrBuilder;
import larkspur.backup.v1.EntryId;
import larkspur.backup.v1.LogSegment;
import larkspur.engine.fence.BackupWitness;
import larkspur.replication.LogTail;
import larkspur.spi.Fence;
import larkspur.storage.Position;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ships one group's committed entries during one term, a segment at a time. It continues the store's latest chain if the log still holds the end
 * of that, and otherwise starts afresh with a new base. The group never waits for it.
 */
final class Shipper {
    private static final Logger LOG = LoggerFactory.getLogger(Shipper.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** A leader that has lost its majority may have no heir, so it goes on this long with what it had committed. */
    private static final Duration AFTER_THE_TERM = Duration.ofSeconds(30);

    /** @param successor looked for only after a segment that has a promise */
    private record Written(Chain.Appended appended, Optional<Chain> successor) {}

    private final Destination to;
    private final LedGroup group;
    private final LogTail tail;
    private final GroupFolder folder;
    private final Ancestry ancestry;
    private final BaseWriter bases;
    private final ChainUpkeep upkeep;
    private final BackupAge age;
    private final EndNotes ends;
    private final Handover handover;
    private final EarlierSplits earlierSplits;

    /** The shard that the group's latest split made, or 0. A fork ends the term. */
    private final int lastSplit;

    private final Promises promises;

    /** The flushes of a node that stops, which wait only for the store. */
    private final Waiters flushes;

    /** What {@code --backup-wait} holds back. */
    private final Waiters replies;

    /** The last entry of the chain's latest segment that has a promise. */
    private long promisedIndex;

    /** The same once that segment is stored, and the group has committed its number. */
    private long keptIndex;

    /** Null until one is begun, and after it is given up. */
    private @Nullable Chain chain;

    private long nextSegment;

    /** As of the chain's last segment in the store. */
    private ChainState stored = ChainState.getDefaultInstance();

    /** A restore would bring back all that had committed by then. */
    private long coveredNanos;

    private boolean busy;
    private boolean lastWriteFailed;
    private boolean overtaken;
    private boolean seekingSplit;
    private boolean seekingOthers;

    /** See {@link ChainState#getWholeInTimeline}. */
    private boolean whole;

    /** The time of day when the log that had been cut into segments last had all committed entries, or 0. */
    private long completeMillis;

    /** See {@link ChainState#getStoredSplit}. */
    private int storedSplit;

    private boolean stopped;
    private long liveNanos;
    private final long beganNanos;

    Shipper(Destination to, LedGroup group, LogTail tail) {
        this.to = to;
        this.group = group;
        this.tail = tail;
        this.lastSplit = lastSplitOf(group);
        this.folder = new GroupFolder(to.files(), group.fence().lineage(), group.id());
        this.ancestry = new Ancestry(group.store());
        this.promises = new Promises(group.store());
        this.flushes = new Waiters(to.loop());
        this.replies = new Waiters(to.loop());
        this.bases = new BaseWriter(to, group.id(), tail, this::isLive);
        this.handover = new Handover(to, folder, tail, lastSplit);
        this.earlierSplits = new EarlierSplits(to, folder);
        this.age = new BackupAge(to);
        this.ends = new EndNotes(to, group, this::isLive);
        this.upkeep =
                new ChainUpkeep(to, folder, group.fence().range(), group.fence().children(), age);
        this.coveredNanos = to.loop().nanoTime();
        this.liveNanos = coveredNanos;
        this.beganNanos = coveredNanos;
        to.loop().execute(this::advance);
        group.fence().onChange(() -> {
            if (chain == null) {
                to.loop().execute(this::advance);
            }
        });
        // A node's groups would otherwise all ship in the same tick.
        to.loop().schedule(Duration.ofNanos(to.random().nextLong(PERIOD.toNanos())), this::tick);
    }

    void stop() {
        stopped = true;
        bases.abandon();
    }

    Duration lag() {
        return Duration.ofNanos(to.loop().nanoTime() - coveredNanos);
    }

    /** Whether its chain can be restored, if only with the help of its parent's. */
    private boolean isRestorable() {
        return isRestorable(stored);
    }

    private boolean isRestorable(ChainStateOrBuilder state) {
        return RestorePoint.isRestorable(state) && storedSplit >= lastSplit && whole;
    }

    /** Whether a restore could take this child of the group, whose backup rests on this chain at first. */
    boolean allowsSplit(int child) {
        return earlierSplits.areStoredBefore(child) && isRestorable();
    }

    /** See {@link BackupWitness#compare}. */
    void compare(Consumer<Boolean> answered) {
        Fence fence = group.fence().fence();
        Optional<StoreMark> mark = StoreMark.read(group.store(), to);
        to.segments().run(() -> Survey.of(folder, fence, mark), outcome -> {
            if (isLive() && outcome.isPresent() && fence.equals(group.fence().fence())) {
                closesForLaterHistory(fence, outcome.get());
                answered.accept(true);
            } else {
                answered.accept(false);
            }
        });
    }

    boolean hasShipped() {
        return nextSegment > 0;
    }

    boolean hasBase() {
        return stored.hasBase();
    }

    /** Runs the task once a restore would bring back all that has committed so far. It drops the task if that takes long. */
    void whenStored(Runnable task) {
        await(flushes, task);
    }

    /**
     * The same once it is also certain that no other history has taken the segment's place, and that no later leader will take a copy of
     * the store which lacks it for the store. That takes a commit before the segment is written, and one after.
     */
    void whenPromised(Runnable task) {
        await(replies, task);
    }

    private void await(Waiters waiters, Runnable task) {
        boolean first = !waiters.anyNeedsMoreThan(waiters.equals(replies) ? promisedIndex : 0);
        waiters.add(tail.end().index(), task);
        release();
        // The tick's other replies join the same segment.
        if (first && chain != null) {
            to.loop().execute(this::advance);
        }
    }

    /** Whether a node that stops has nothing of this group to wait for. A closed group ships nothing. */
    boolean isFlushed() {
        if (!isLive()) {
            return !leaveToHeir() || handover.storeHasWhatWasLeft();
        }
        return !group.fence().isServing() || hasStored(tail.end().index());
    }

    /**
     * Whether a node that stops may go. An heir needs a majority to begin its chain, so this also waits until the heir has shipped its own
     * first entries. Otherwise the last node to stop could never tell that the store lacks nothing.
     */
    boolean isHandedOver() {
        return isLive() ? isFlushed() : !group.fence().isServing() || handover.heirHasShipped();
    }

    /** Call it once the term is over. Returns whether the store may lack what had committed at the first call. */
    boolean leaveToHeir() {
        long left = handover.leftIndex();
        return group.fence().isServing() && !hasStored(left);
    }

    private boolean hasStored(long index) {
        return isRestorable() && stored.getLast().getIndex() >= index;
    }

    /** Ships at once, or if the term is over, looks at how far later leaders have shipped. */
    void flush() {
        if (isLive()) {
            advance();
        } else if (!isHandedOver()) {
            handover.look(group.fence().fence().timeline());
        }
    }

    private boolean isLive() {
        return !stopped && group.isCurrent().getAsBoolean();
    }

    private boolean mayWrite() {
        return isLive() || (!stopped && nextSegment > 0 && to.loop().nanoTime() - liveNanos < AFTER_THE_TERM.toNanos());
    }

    private void tick() {
        if (!mayWrite()) {
            return;
        }
        to.loop().schedule(PERIOD, this::tick);
        if (!isLive()) {
            shipTheRest();
            return;
        }
        liveNanos = to.loop().nanoTime();
        flushes.dropOverdue();
        replies.dropOverdue();
        if (overtaken) {
            to.segments()
                    .complain("another copy of the cluster has written a later history of " + group.id()
                            + ", which a restore would take. Give each its own --backup");
        }
        advance();
        seekSplit();
        seekOthers();
        Chain current = chain;
        if (current != null && nextSegment > 0) {
            bases.advance(current, nextSegment, stored);
            upkeep.advance(current, nextSegment, stored);
            ends.advance(current, nextSegment - 1, stored);
        }
    }

    private void shipTheRest() {
        flushes.clear();
        replies.clear();
        if (!busy && chain != null) {
            List<LogTail.Entry> rest = tail.takeCollected();
            if (!rest.isEmpty()) {
                ship(chain, rest);
            }
        }
    }

    private void advance() {
        if (busy || !isLive()) {
            return;
        }
        Fence fence = group.fence().fence();
        if (chain == null || !chain.fence().equals(fence)) {
            giveUpChain();
            // A group that does not serve may be an old copy, which must not become the latest backup.
            if (group.fence().isServing()) {
                survey(fence, true);
            }
        } else if (upkeep.hasFoundDamageIn(chain) || tail.hasLostPlace()) {
            survey(fence, false);
        } else {
            ship(chain, tail.take());
        }
    }

    private static int lastSplitOf(LedGroup group) {
        return group.fence().children().keySet().stream()
                .max(Integer::compare)
                .orElse(group.fence().birth().isPresent() ? group.id().shard() : 0);
    }

    /** A restore takes what either half has done since a split only once both halves have shipped that split. */
    private void seekSplit() {

        if (seekingSplit || storedSplit >= lastSplit || !RestorePoint.isRestorable(stored) || !isLive()) {
            return;
        }
        seekingSplit = true;
        StoredSplits splits = StoredSplits.beside(folder, to.shape().get().getShards());
        to.segments().run(() -> splits.reach(lastSplit), reached -> {
            seekingSplit = false;
            if (reached.orElse(false)) {
                storedSplit = lastSplit;
                release();
                advance();
            } else if (!flushes.isEmpty() || !replies.isEmpty()) {
                to.loop().schedule(PERIOD.dividedBy(10), this::seekSplit);
            }
        });
    }

    /** In a new store or timeline, this group's base may be there long before those without which a restore would not take it. */
    private void seekOthers() {
        Chain sought = chain;
        if (whole || seekingOthers || sought == null || !RestorePoint.isRestorable(stored)) {
            return;
        }
        seekingOthers = true;
        Duration waited = Duration.ofNanos(to.loop().nanoTime() - beganNanos);
        OtherGroups others = new OtherGroups(folder, to.shape().get(), to.restorable(), waited);
        // A chain that goes on from a fork has its split sought anyway.
        boolean hasBase = stored.hasBase();
        int split = hasBase ? storedSplit : 0;
        to.segments().run(() -> others.allow(sought.fence().timeline(), split, hasBase), allowed -> {
            if (allowed.orElse(false) && sought.equals(chain)) {
                seekingOthers = false;
                whole = true;
                release();
                advance();
            } else {
                // Waiting orders make segments far more often than the others need to be read.
                to.loop().schedule(OtherGroups.pauseAfter(waited), () -> seekingOthers = false);
            }
        });
    }

    private void giveUpChain() {
        chain = null;
        stored = ChainState.getDefaultInstance();
        promisedIndex = 0;
        keptIndex = 0;
        bases.abandon();
    }

    private void survey(Fence fence, boolean mayContinue) {
        busy = true;
        Optional<StoreMark> mark = StoreMark.read(group.store(), to);
        to.segments().run(() -> Survey.of(folder, fence, mark), outcome -> {
            busy = false;
            if (outcome.isPresent() && isLive() && fence.equals(group.fence().fence())) {
                judge(fence, outcome.get(), mayContinue);
            }
        });
    }

    /** The store is a witness as the providers are. Only a recovery, which raises the timeline, lets a group go on without a later history. */
    private boolean closesForLaterHistory(Fence fence, Optional<Survey> latest) {
        boolean isLater = latest.filter(
                        found -> !isOwn(found) && found.chain().fence().timeline() >= fence.timeline())
                .isPresent();
        if (isLater) {
            closeForLaterHistory();
        }
        return isLater;
    }

    private boolean isOwn(Survey found) {
        return ancestry.knows(found.chain().fence(), found.state().getLastWrite())
                && promises.hasMade(found.state().getPromise());
    }

    private void judge(Fence fence, Optional<Survey> latest, boolean mayContinue) {
        if (closesForLaterHistory(fence, latest)) {
            return;
        }
        Optional<Survey> own = latest.filter(this::isOwn);
        latest.flatMap(Survey::damage).ifPresent(to.segments()::complain);
        overtaken = latest.filter(Survey::overtaken).isPresent();
        age.goOnFrom(latest);
        own.map(Survey::state).ifPresent(ends::see);
        busy = true;
        ancestry.add(fence);
        Optional<Survey> continued = own.filter(_ -> mayContinue);
        // A damaged file must not be shared again, and a recovery may follow a restore that has skipped one.
        Optional<BaseRef> former = own.filter(found -> found.chain().fence().timeline() == fence.timeline()
                        && (chain == null || !upkeep.hasFoundDamageIn(chain)))
                .flatMap(found -> BaseWriter.predecessorIn(found.state()));
        Runnable beginning = () -> begin(
                fence,
                continued
                        .flatMap(this::continuing)
                        .or(() -> mayContinue ? fromFork() : Optional.empty())
                        .orElseGet(() -> afresh(former)));
        group.store()
                .whenConfirmed(() -> latest.filter(found -> found.damage().isEmpty()
                                && !found.chain().fence().equals(fence))
                        .ifPresentOrElse(found -> end(found, beginning), beginning));
    }

    /** A chain under an earlier fence may be that of a copy which still runs, and whose next segments no restore would take. */
    private void end(Survey earlier, Runnable then) {
        to.segments().run(() -> earlier.chain().endAfter(earlier.lastSegment()), ended -> {
            if (ended.orElse(false) && isLive()) {
                then.run();
            } else {
                busy = false;
            }
        });
    }

    private void closeForLaterHistory() {
        ancestry.disown(group.fence().fence());
        group.fence().close("the backup in " + to.files() + " has a later history of it than its nodes do");
    }

    private Optional<ChainState.Builder> continuing(Survey parent) {
        EntryId last = parent.state().getLast();
        ChainState.Builder state = parent.state().toBuilder();
        if (!parent.chain().fence().equals(group.fence().fence())) {
            // They may have rows that a rollback has taken back.
            state.clearBegunBases();
        }
        if (!state.getDoubledChain().equals(parent.chain().name())) {
            // Release 0.5.0 has stored each of its files once.
            state.clearBegunBases().clearDoubledSinceBase();
        }
        return (RestorePoint.isRestorable(state) || state.getBegunBasesCount() > 0)
                        && tail.seek(new Position(last.getTerm(), last.getIndex()))
                ? Optional.of(state.setParent(parent.chain().name()).setParentSegment(parent.lastSegment()))
                : Optional.empty();
    }

    /** A shard that has been split off inherits its parent's mark, which shows that the parent was being shipped to this store. */
    private Optional<ChainState.Builder> fromFork() {
        boolean inherited = StoreMark.read(group.store(), to)
                .filter(mark -> !mark.row().getFolder().equals(folder.path()))
                .isPresent();
        return group.fence()
                .birth()
                .map(entry -> new Position(entry.getTerm(), entry.getIndex()))
                .filter(fork -> inherited && tail.seek(fork))
                .map(Shipper::idOf)
                .map(fork ->
                        ChainState.newBuilder().setForkedAt(fork).setLast(fork).setLastWrite(fork));
    }

    private ChainState.Builder afresh(Optional<BaseRef> former) {
        LOG.info("The backup of {} starts from a new base", group.id());
        tail.seek(tail.end());
        ChainState.Builder state = ChainState.newBuilder();
        former.ifPresent(state::setFormerBase);
        return state.setLast(idOf(tail.end()))
                .setLastWrite(ancestry.lastWrite())
                .setStoredSplit(lastSplit);
    }

    private void begin(Fence fence, ChainState.Builder first) {
        giveUpChain();
        chain = folder.chain(Chain.nameOf(fence, tail.end().term(), to.nextChainNumber()));
        nextSegment = 0;
        storedSplit = first.getStoredSplit();
        whole = first.hasWholeInTimeline() && first.getWholeInTimeline() == fence.timeline();
        completeMillis = RestorePoint.completeMillis(first);
        first.setSettings(settings()).setDoubledChain(chain.name()).setPromise(promises.latest());
        write(chain, stamped(LogSegment.newBuilder(), first), coveredNanos);
    }

    private void ship(Chain into, List<LogTail.Entry> entries) {
        LogSegment.Builder segment = LogSegment.newBuilder();
        ChainState.Builder state =
                stored.toBuilder().setStoredSplit(storedSplit).setSettings(settings());
        if (whole) {
            state.setWholeInTimeline(into.fence().timeline());
        }
        for (LogTail.Entry entry : entries) {
            segment.addEntries(LogSegment.Entry.newBuilder()
                    .setTerm(entry.position().term())
                    .setBytes(entry.bytes()));
            state.setLast(idOf(entry.position()))
                    .setLogBytes(state.getLogBytes() + entry.bytes().size());
        }
        entries.reversed().stream()
                .filter(LogTail.Entry::isWrite)
                .findFirst()
                .ifPresent(write -> state.setLastWrite(idOf(write.position())));
        bases.announceIn(state);
        bases.wholeAt(state)
                .ifPresent(base -> state.setBase(age.stamp(base))
                        .setDoubledSinceBase(base.getId())
                        .clearFormerBase()
                        .clearBegunBases());
        boolean complete = state.getLast().getIndex() == tail.end().index();
        if (complete) {
            completeMillis = to.clock().millis();
        }
        boolean covers = isRestorable(state) && complete;
        long coveredThen = covers ? to.loop().nanoTime() : coveredNanos;
        if (replies.anyNeedsMoreThan(promisedIndex) && isLive()) {
            LogSegment promised = promises.make(stamped(segment, state));
            promisedIndex = state.getLast().getIndex();
            busy = true;
            group.store().whenConfirmed(() -> write(into, promised, coveredThen));
        } else if (state.build().equals(stored) && !age.isWorthStoring(stored)) {
            coveredNanos = coveredThen;
        } else {
            write(into, stamped(segment, state), coveredThen);
        }
    }

    private ByteString settings() {
        return group.id().shard() == 0 ? to.settings().get().toByteString() : ByteString.EMPTY;
    }

    private LogSegment stamped(LogSegment.Builder segment, ChainState.Builder state) {
        if (state.getLastWrite().getTerm() == tail.end().term()
                && group.fence().isDividedAt(state.getLastWrite().getIndex())) {
            state.setName(group.fence().name()).putAllChildren(group.fence().children());
        }
        if (state.getLast().getIndex() < tail.end().index()) {
            state.setBehindSinceMillis(completeMillis);
        } else {
            state.clearBehindSinceMillis();
            completeMillis = to.clock().millis();
        }
        age.stamp(state);
        return segment.setState(state.setShape(to.shape().get())).build();
    }

    /** A write that has failed may still land, so its number is never given other entries. */
    private void write(Chain into, LogSegment segment, long coveredThen) {
        busy = true;
        if (!mayWrite()) {
            return;
        }
        long number = nextSegment;
        boolean leavesEntries =
                segment.getState().getLast().getIndex() < tail.end().index();
        Optional<StoreMark> mark = number == 0 ? StoreMark.read(group.store(), to) : Optional.empty();
        boolean tidies = lastWriteFailed;
        boolean promised = number > 0 && !segment.getState().getPromise().equals(stored.getPromise());
        StoreWorker.Work<Written> appending = () -> {
            if (tidies) {
                into.cancelWritesOf(number);
            }
            return new Written(into.append(number, segment, mark), promised ? into.successor() : Optional.empty());
        };
        to.segments().run(appending, outcome -> {
            lastWriteFailed = outcome.isEmpty();
            if (outcome.isEmpty()) {
                to.loop().schedule(PERIOD, () -> write(into, segment, coveredThen));
                return;
            }
            switch (outcome.get().appended) {
                case AFTER_A_GAP -> {
                    busy = false;
                    to.segments()
                            .complain("the last segment of %s is missing from %s. Is it mounted?"
                                    .formatted(group.id(), to.files()));
                    if (number > 0) {
                        ends.mark(into, number - 1, stored);
                    }
                    giveUpChain();
                }
                case TAKEN -> {
                    busy = false;
                    giveUpChain();
                    if (isLive()) {
                        closeForLaterHistory();
                    }
                }
                case STORED -> {
                    if (number > 0) {
                        if (promised && isLive()) {
                            keep(into, number, segment.getState(), outcome.get().successor);
                        }
                        count(segment, coveredThen, leavesEntries);
                    } else if (isLive()) {
                        // Nothing may rest on a chain that the next leader would not miss.
                        StoreMark.write(group.store(), to, into, 0);
                        group.store().whenConfirmed(() -> count(segment, coveredThen, leavesEntries));
                    }
                }
            }
        });
    }

    /** Releases the replies that a stored segment was promised for, unless a restore would pass it over for a later chain. */
    private void keep(Chain into, long number, ChainState state, Optional<Chain> successor) {
        overtaken =
                successor.filter(later -> !later.fence().equals(into.fence())).isPresent();
        if (successor.isEmpty()) {
            StoreMark.write(group.store(), to, into, number);
            group.store().whenConfirmed(() -> {
                if (into.equals(chain)) {
                    keptIndex = state.getLast().getIndex();
                    release();
                }
            });
        } else if (!overtaken) {
            // A leader that has only been deposed finds its heir's chain too, but can't commit this.
            closeForLaterHistory();
        }
    }

    private void count(LogSegment segment, long coveredThen, boolean leavesEntries) {
        busy = false;
        nextSegment++;
        ends.see(stored);
        stored = segment.getState();
        coveredNanos = coveredThen;
        release();
        seekSplit();
        seekOthers();
        // A chain's first segment is empty, and both halves and the next split wait for the one that has the split.
        boolean owesSplit = nextSegment == 1 && storedSplit < lastSplit;
        if (leavesEntries || owesSplit || !flushes.isEmpty() || replies.anyNeedsMoreThan(promisedIndex)) {
            advance();
        }
    }

    private void release() {
        if (isRestorable()) {
            flushes.releaseThrough(stored.getLast().getIndex());
            replies.releaseThrough(keptIndex);
        }
    }

    private static EntryId idOf(Position entry) {
        return EntryId.newBuilder()
                .setTerm(entry.term())
                .setIndex(entry.index())
                .build();
    }
}
