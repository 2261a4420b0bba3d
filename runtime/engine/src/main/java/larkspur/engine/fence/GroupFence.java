package larkspur.engine.fence;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import larkspur.engine.v1.StoredFence;
import larkspur.platform.Feature;
import larkspur.platform.Loop;
import larkspur.platform.ShardRange;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.v1.Fork;
import larkspur.replication.v1.LogPosition;
import larkspur.spi.Bytes;
import larkspur.spi.Fence;
import larkspur.spi.Half;
import larkspur.spi.Position;
import larkspur.spi.v1.BackupEnd;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Raft group's fence during one term, and whether the group is open.
 *
 * <p>Nothing on a disk can show that the disk is an old copy, but the providers can. So the group's first write after each cold start
 * commits a new fence, and each region takes that fence only if it has heard no call that the group has forgotten. A refusal closes the
 * group, and only recovery opens it again. The group serves nothing until it has passed its {@link StartCheck}. The rules are checked in tests/models/.
 */
public final class GroupFence {
    private static final Logger LOG = LoggerFactory.getLogger(GroupFence.class);

    /** How long calls wait for the first answers of a term, so that none fails for an answer that is about to come. */
    private static final Duration FIRST_ANSWERS = Duration.ofSeconds(3);

    /** What the group may do. */
    public enum State {
        OPEN,
        /** It answers no shopper, makes no call, passes on no event and deletes nothing. */
        CLOSED,
        /** It is closed, but passes on the events of a recovery. The next leader finds it {@link #CLOSED}. */
        RECOVERING
    }

    private final Store store;
    private final GroupId id;
    private final ShardRange range;
    private final long inheritedIndex;
    private final Loop loop;
    private final RandomGenerator random;
    private final Lineage lineage;
    private final RegionList list;
    private final Leases leases;
    private final List<RegionFence> regions = new ArrayList<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private final long beganNanos;
    private final AdapterIds adapterIds;
    private StoredFence row;
    private Fence fence;
    private State state;
    private boolean holdsAll;

    private boolean regionsChanged;
    private boolean upgrading;
    private SiblingState siblings = SiblingState.NONE;
    private long siblingFailedNanos;
    private BackupWitness backup = BackupWitness.NONE;
    private long touchedNanos;

    /** Present until the group has passed it or has closed. */
    private @Nullable StartCheck check;

    /**
     * Call it before anything else writes in this term.
     *
     * @param hasData whether an earlier leader has written to the group
     */
    public GroupFence(
            Store store,
            GroupId id,
            int foundedShards,
            Loop loop,
            RandomGenerator random,
            Lineage lineage,
            RegionList list,
            Leases leases,
            boolean hasData) {
        this.store = store;
        this.id = id;

        this.loop = loop;
        this.adapterIds = new AdapterIds(this, loop);
        this.random = random;
        this.lineage = lineage;
        this.beganNanos = loop.nanoTime();
        Optional<StoredFence> stored = FenceRow.read(store);
        // An earlier release's data may be a backup, so its upgrade is a recovery, with a timeline of its own.
        this.row = stored.orElseGet(() -> StoredFence.newBuilder()
                .setLineage(lineage.id())
                .setFence(new Fence(hasData ? 1 : 0, hasData ? 2 : 1, random.nextLong()).text())
                .setUpgrading(hasData)
                .setFounding(!hasData)
                .build());
        this.inheritedIndex = store.lastWrite().getIndex();
        ForkedFence.undividedHalf(store, id, foundedShards).ifPresent(this::finishSplit);
        this.range = FenceRow.rangeOf(row, foundedShards, id.shard());
        this.fence = Fence.parse(row.getFence());
        this.upgrading = row.getUpgrading();
        this.state = ownClosedReason().isEmpty() ? State.OPEN : State.CLOSED;
        this.list = list;
        this.leases = leases;
        this.touchedNanos = beganNanos;
        addRegions(list.called());
        addRegions(leases.areEverywhere() ? list.witnessing() : List.of());
        addRegions(list.named(row.getFormerRegionsList()));
        if (stored.isEmpty()) {
            save(row.toBuilder());
        } else if (store.isColdStart()) {
            // Replicas that have run since they forked the group are no old copy, so no request waits to be shown that.
            row = FenceRow.afterColdStart(row).toBuilder()
                    .setChecked(row.getChecked() && store.isBirth())
                    .clearFounding()
                    .build();
            draw(fence.timeline());
        }
        claimRegions();
        closeIfMarked();
        if (state == State.OPEN) {
            beginTerm();
        }
        changed();
    }

    private void beginTerm() {
        regions.stream()
                .filter(region -> claimOf(region.region()).getInstalled())
                .forEach(RegionFence::hold);
        if (row.getChecked()) {
            regions.stream().filter(region -> !region.isHeld()).forEach(RegionFence::ask);
            return;
        }
        check = row.getFounding()
                ? new FoundingCheck(this, loop, this::passCheck)
                : new ColdStartCheck(this, loop, row.getAbsentWitnessesList(), this::passCheck);
        check.start();
    }

    private void passCheck() {
        check = null;
        if (!row.getChecked()) {
            save(row.toBuilder().setChecked(true).clearFounding());
        }
        changed();
    }

    /** Makes the fence that of one half. The same entry must divide the rows. */
    private void finishSplit(Half half) {
        Fork fork = store.lastFork().orElseThrow();
        save((half.isChild()
                        ? FenceRow.ofChild(row, fork.getPosition(), random)
                        : FenceRow.ofParent(row, fork.getShard()))
                .toBuilder());
    }

    /** Whether the rows have the {@link #name} and {@link #children} as of this write of the term. The steps of a division come before that. */
    public boolean isDividedAt(long index) {
        return index > inheritedIndex;
    }

    /** See {@link StoredFence#getName}. */
    public String name() {
        return row.getName();
    }

    /** The entry that split the group off, if one did. */
    public Optional<LogPosition> birth() {
        return Optional.of(LogPosition.newBuilder()
                        .setTerm(row.getBirthTerm())
                        .setIndex(row.getBirthIndex())
                        .build())
                .filter(entry -> entry.getIndex() > 0);
    }

    /** See {@link StoredFence#getChildrenMap}. */
    public Map<Integer, String> children() {
        return row.getChildrenMap();
    }

    /** Whether a split has begun, and has neither forked nor been given up. */
    public boolean isSplitting() {
        return row.hasSplit();
    }

    /** Stops calling, and replaces the group's fence. Once the regions have the new one, every earlier copy of the group is shut out. */
    void beginSplit(String childName, Fence childFence) {
        draw(fence.timeline());
        save(row.toBuilder()
                .setSplit(StoredFence.Split.newBuilder().setChildName(childName).setChildFence(childFence.text())));
        regions.forEach(RegionFence::ask);
        changed();
    }

    public void giveUpSplit() {
        save(row.toBuilder().clearSplit());
        changed();
    }

    /** The buckets for which the group answers and calls. */
    public ShardRange range() {
        return range;
    }

    public State state() {
        return state == State.OPEN && !siblings.closedReason().isEmpty() ? State.CLOSED : state;
    }

    public boolean isOpen() {
        return state() == State.OPEN;
    }

    /** Whether the group may make calls, do background work, and pass events to other groups. */
    public boolean isWorking() {
        return isServing() && !siblings.paused() && !upgrading && !isSplitting();
    }

    /** Whether the group is open, and knows that it has the latest data. Nothing that it has stored may leave the node otherwise. */
    public boolean isServing() {
        return check == null && isOpen();
    }

    /** Whether the group does not serve yet, but nothing is known to stand in its way. */
    public boolean isAboutToServe() {
        return check != null && isOpen() && check.isOnTime();
    }

    /** What keeps the group from serving though it is open, as a clause, or "". */
    public String waitsFor() {
        return check != null && isOpen() ? check.waitsFor() : "";
    }

    /** Whether the group does not serve because another copy of it holds its lease. Only a recovery can take that over. */
    public boolean hasRunningCopy() {
        return check != null && check.hasFoundARunningCopy();
    }

    /** Whether no call waits for any fence, as is usual. */
    public boolean holdsAll() {
        return holdsAll;
    }

    /** Why the shard is closed, or "" if it is open. */
    public String closedReason() {
        return ownClosedReason().isEmpty() ? siblings.closedReason() : ownClosedReason();
    }

    /** The same, but "" if only another of the shard's groups has closed. */
    public String ownClosedReason() {
        return Reservation.closedReasonIn(row);
    }

    /** Takes the news of the shard's other groups. */
    public void followSiblings(SiblingState news) {
        if (!news.equals(siblings)) {
            siblings = news;
            changed();
        }
    }

    /** A position that the group with this first service had passed while this group's data was current. */
    public Optional<Position> positionOfSibling(String service) {
        return Optional.ofNullable(row.getSiblingPositionsMap().get(service)).map(Position::parse);
    }

    public void notePositionOfSibling(String service, Position position) {
        save(row.toBuilder().putSiblingPositions(service, position.text()));
    }

    /** That of a request which leaves now. */
    public Position position() {
        return new Position(
                fence, store.lastWrite().getTerm(), store.lastWrite().getIndex());
    }

    /** Another of the shard's groups has just said that a provider does not take its fence. */
    public void noteSiblingFailing() {
        siblingFailedNanos = loop.nanoTime();
    }

    /** What calls that need both fences wait for at the shard's other groups, or null if nothing. */
    public @Nullable FenceWait waitForSiblings() {
        if (siblings.fences() == SiblingState.Fences.INSTALLED) {
            return null;
        }
        long now = loop.nanoTime();
        return new FenceWait(
                Duration.ofNanos(now - beganNanos),
                siblings.fences() == SiblingState.Fences.FAILING
                        ? Optional.of(Duration.ofNanos(now - siblingFailedNanos))
                        : Optional.empty(),
                "another of the shard's services is waiting for its provider to take its fence");
    }

    /** The latest that the group has drawn. */
    public Fence fence() {
        return fence;
    }

    /** The regions that the group calls, with its {@linkplain #isFormer former} ones. */
    public List<RegionFence> regions() {
        return Collections.unmodifiableList(regions);
    }

    /** Whether the region may have calls of subjects that the list of regions now gives to another. */
    public boolean isFormer(Region region) {
        return row.getFormerRegionsList().contains(region.name());
    }

    /** The stamp of the last subject that can have calls at a former region, or 0. */
    public long movedThrough() {
        return row.getMovedThrough();
    }

    /** Whether the group's data was written under another list of regions than this node has. */
    public boolean hasRegionsChanged() {
        return regionsChanged;
    }

    /** Empty unless the group has been restored from the backup, and not yet recovered. */
    public BackupEnd backupEnd() {
        return Bytes.decode(BackupEnd.parser(), row.getBackupEnd());
    }

    /** Whether the group has been restored, other than for a rehearsal, and not yet recovered. */
    public boolean isRestored() {
        return row.getRestored() && !lineage.isRehearsal();
    }

    /** The group's names at the regions that it no longer calls, each with the last position that it knows there, or "". */
    public Map<String, String> leftCallers() {
        Map<String, String> left = new TreeMap<>();
        row.getClaimsList().forEach(claim -> left.put(names().of(name(), id, claim.getRegion()), claim.getUpTo()));
        regions.forEach(region -> left.remove(region.caller()));
        return left;
    }

    /** Takes the regions where a recovery has found that the shard may have calls. That recovery installs the fence there. */
    public void keepFormerRegions(List<String> names) {
        List<Region> former = list.named(names);
        if (!former.isEmpty()) {
            save(row.toBuilder()
                    .clearFormerRegions()
                    .addAllFormerRegions(former.stream().map(Region::name).toList()));
            addRegions(former);
            addClaims();
        }
    }

    /** See {@link StoredFence#getAdaptersMap}. */
    public Map<String, String> adapters() {
        return row.getAdaptersMap();
    }

    /** See {@link StoredFence#getNamesAdapters}. */
    public boolean namesAdapters() {
        return row.getNamesAdapters();
    }

    /** Whether this is a copy that was restored to call simulators. */
    public boolean isRehearsal() {
        return lineage.isRehearsal();
    }

    /** Takes the ids that a recovery has found, in the entry that opens the group. */
    public void replaceAdapters(Map<String, String> byRegion, int clusterVersion) {
        if (Feature.ADAPTER_IDS.isOnAt(clusterVersion) || row.getNamesAdapters()) {
            StoredFence.Builder next = row.toBuilder().clearAdapters().setNamesAdapters(true);
            regionNames().stream()
                    .filter(byRegion::containsKey)
                    .forEach(region -> next.putAdapters(region, requireNonNull(byRegion.get(region))));
            save(next);
        }
    }

    /** Call it several times a second. */
    public void learnAdapters(int clusterVersion) {
        if (isOpen() && Feature.ADAPTER_IDS.isOnAt(clusterVersion)) {
            if (!row.getNamesAdapters() && row.getAdaptersMap().keySet().containsAll(regionNames())) {
                save(row.toBuilder().setNamesAdapters(true));
            }
            adapterIds.learn();
        }
    }

    void keepAdapter(String region, String id) {
        save(row.toBuilder().putAdapters(region, id));
    }

    /** The one that the group first started with. */
    public String lineage() {
        return row.getLineage();
    }

    public CallerNames names() {
        return new CallerNames(row.getLineage(), range);
    }

    /** Whether the group has data of a release before fences, whose outstanding work recovery has yet to take. */
    public boolean isUpgrading() {
        return upgrading;
    }

    /** The group works once this has committed. */
    public void finishUpgrade() {
        save(row.toBuilder().setUpgrading(false));
        store.whenCommitted(() -> {
            upgrading = false;
            changed();
        });
    }

    /** Whether this term has just begun, and a provider has neither answered nor failed a request for a fence. */
    public boolean awaitsFirstAnswers() {
        for (int index = 0; index < regions.size(); index++) {
            RegionFence region = regions.get(index);
            if (!region.isHeld() && region.lastFailed().isEmpty()) {
                return isOpen() && hasJustBegun();
            }
        }
        return (siblings.paused() || siblings.fences() == SiblingState.Fences.AWAITED) && isOpen() && hasJustBegun();
    }

    /** Makes the backup's store a witness. Call it in the turn of the loop in which the term's services start. */
    public void addWitness(BackupWitness witness) {
        backup = witness;
    }

    BackupWitness backup() {
        return backup;
    }

    /** The regions at which a new group must have its fence first. */
    List<RegionFence> anchors() {
        return regions.stream()
                .filter(region -> region.region().provider().equals(list.anchor()))
                .toList();
    }

    /** Whether the group is being founded, and only the fences of its shard's other groups can show that it is no second copy. */
    public boolean isFoundedBySiblings() {
        return row.getFounding() && anchors().isEmpty();
    }

    /** Whether each of the shard's other groups that calls a provider has its fences, and knows of nothing that this one lacks. */
    boolean haveSiblingsTheirFences() {
        return list.witnessing().isEmpty()
                || (!siblings.paused() && siblings.fences() == SiblingState.Fences.INSTALLED);
    }

    /** Stores which witnesses are {@linkplain Absences absent}. Call it several times a second while the group has a lease. */
    void recordAbsences() {
        if (!isServing()) {
            return;
        }
        List<String> absent =
                leases.areEverywhere() ? Absences.among(regions, backup, row.getAbsentWitnessesList()) : List.of();
        // The store keeps no lease. While it is the only witness left, regular writes make every copy of the group an
        // old one.
        boolean touches = leases.areEverywhere()
                && backup.isOn()
                && regions.stream().allMatch(RegionFence::isSilent)
                && loop.nanoTime() - touchedNanos >= RegionLeases.PERIOD.toNanos();
        if (touches || !absent.equals(row.getAbsentWitnessesList())) {
            touchedNanos = loop.nanoTime();
            save(row.toBuilder().clearAbsentWitnesses().addAllAbsentWitnesses(absent));
        }
    }

    /** Whether the witnesses' first answers in this term may still be on their way. */
    public boolean hasJustBegun() {
        return loop.nanoTime() - beganNanos < FIRST_ANSWERS.toNanos();
    }

    /** Has the task run whenever the group closes or opens, or a region answers a request for the fence. */
    public void onChange(Runnable task) {
        listeners.add(task);
    }

    /** Closes the group, unless it is closed already. */
    public void close(String reason) {
        if (!ownClosedReason().isEmpty()) {
            return;
        }
        state = State.CLOSED;
        stopAsking();
        save(row.toBuilder().setClosedReason(reason));
        // A deposed leader meets the next leader's fence, and can't commit.
        store.whenCommitted(() -> LOG.error("Shard {} is closed: {}. See 'larkspur recover'", id.shard(), reason));
        changed();
    }

    /** The region has heard of a write under the group's present fence that the group has not made. A deposed leader finds that too. */
    void closeAsResumed(Region region) {
        Fence seen = fence;
        store.whenConfirmed(() -> {
            if (fence.equals(seen) && ownClosedReason().isEmpty()) {
                save(row.toBuilder().setResumed(true));
                close(
                        region.name()
                                + " has heard of writes that this shard does not know of. The nodes may have been resumed from snapshots of their memory");
            }
        });
    }

    /** Whether the group has closed since it has forgotten calls of its present fence. */
    public boolean wasResumed() {
        return row.getResumed();
    }

    /**
     * Begins a recovery, or begins it anew, with a fence of a higher timeline. It closes the group if that is open. Send the fence to
     * the providers only once it has committed.
     *
     * @param highestSeen the highest timeline that a provider or another group of the shard has
     */
    public Fence raiseTimeline(int highestSeen) {
        close("an operator has begun its recovery");
        siblings = new SiblingState("", siblings.paused(), siblings.fences());
        save(row.toBuilder().clearSplit().clearRevoking());
        draw(Math.max(highestSeen, fence.timeline()) + 1);
        state = State.RECOVERING;
        changed();
        return fence;
    }

    /** The cluster version that a release must speak to work on the group, if that is a {@link Reservation}. Otherwise 0. */
    public int reservedForVersion() {
        return row.getReservedForVersion();
    }

    /** See {@link StoredFence#getReservedThrough}. */
    public long reservedThrough() {
        return row.getReservedThrough();
    }

    /** It does nothing while the group is closed. */
    public void liftReservation() {
        if (state == State.OPEN) {
            save(Reservation.lifted(row.toBuilder()));
        }
    }

    /**
     * Ends a recovery that has installed its fence at every region. The group is open once this has committed.
     *
     * @param reservedForVersion 0 unless the group needs a {@link Reservation}
     */
    public void open(long movedThrough, int reservedForVersion, long reservedThrough) {
        if (state != State.RECOVERING) {
            throw new IllegalStateException(id + " is not being recovered");
        }
        StoredFence.Builder next = Reservation.lifted(row.toBuilder())
                .clearClaims()
                .clearRestored()
                .clearBackupEnd()
                .clearResumed()
                .setChecked(true)
                .clearFounding()
                .clearAbsentWitnesses()
                .clearListedRegions()
                .addAllListedRegions(list.toStore())
                .setMovedThrough(Math.max(movedThrough, row.getMovedThrough()));
        check = null;
        regionsChanged = false;
        regions.forEach(
                region -> next.addClaims(FenceRow.installed(region.region().name())));
        save(reservedForVersion == 0 ? next : Reservation.made(next, reservedForVersion, reservedThrough));
        Fence installed = fence;
        store.whenCommitted(() -> {
            if (fence.equals(installed) && ownClosedReason().isEmpty()) {
                LOG.info("Shard {} is open again, in timeline {}", id.shard(), fence.timeline());
                state = State.OPEN;
                regions.forEach(RegionFence::hold);
                changed();
            }
        });
    }

    /** Call it several times a second. */
    public void upkeep() {
        closeIfMarked();
        if (leases.areEverywhere() && (isServing() || (isOpen() && row.getFounding())) && lacksAWitness()) {
            int known = regions.size();
            addRegions(list.witnessing());
            addClaims();
            if (isServing()) {
                regions.subList(known, regions.size()).forEach(RegionFence::ask);
            }
            changed();
        }
    }

    /** The mark may be on another node's folder, so news of it can come at any time. */
    private void closeIfMarked() {
        if (lineage.restores() > row.getRestores()) {
            close("its folders were marked by 'larkspur restore'");
            save(row.toBuilder().setRestores(lineage.restores()).setRestored(true));
        }
    }

    /** The term is over. */
    public void depose() {
        stopAsking();
    }

    private void stopAsking() {
        regions.forEach(RegionFence::suspend);
        if (check != null) {
            check.stop();
        }
    }

    StoredFence.Claim claimOf(Region region) {
        return row.getClaims(indexOf(region));
    }

    /** The request that must succeed after the group's own fence is installed at this region, and before the group calls it. */
    Optional<Witness.Installation> revocationAt(Region region) {
        StoredFence.Split split = row.getRevoking();
        return row.hasRevoking()
                ? Optional.of(ChildFence.revocation(
                        names().of(split.getChildName(), id, region), Fence.parse(split.getChildFence())))
                : Optional.empty();
    }

    /**
     * Lets the group's first fence at a witness replace one that its own recovery has left there. A recovery of data from before
     * {@link Leases#areEverywhere} fences the names that a later history had, which the group does not use until the version is raised again.
     *
     * @return whether the claim has changed
     */
    boolean claimIfLeftByRecovery(Region region, Optional<Fence> current, Optional<Position> highest) {
        Optional<StoredFence.Claim> next = current.filter(
                        _ -> list.namesOfWitnessing().contains(region.name()))
                .flatMap(found -> FenceRow.overRecovery(claimOf(region), fence, found, highest));
        next.ifPresent(claim -> save(row.toBuilder().setClaims(indexOf(region), claim)));
        return next.isPresent();
    }

    void noteInstalled(Region region) {
        StoredFence.Builder next = row.toBuilder().setClaims(indexOf(region), FenceRow.installed(region.name()));
        save(next.getClaimsList().stream().allMatch(StoredFence.Claim::getInstalled) ? next.clearRevoking() : next);
    }

    LogPosition lastWrite() {
        return store.lastWrite();
    }

    void whenCommitted(Runnable task) {
        store.whenCommitted(task);
    }

    /** An operator's mark or recovery chooses the data as a check does. A new group has nothing to lose, and may have to move before it can be checked. */
    private Store.Standing standing() {
        if (row.getChecked() || FenceRow.isNew(row) || row.getRestored() || state == State.RECOVERING) {
            return Store.Standing.CHECKED;
        }
        return state == State.CLOSED ? Store.Standing.REFUSED : Store.Standing.UNCHECKED;
    }

    void changed() {
        store.setStanding(standing());
        holdsAll = regions.stream().allMatch(RegionFence::isHeld) && siblings.fences() == SiblingState.Fences.INSTALLED;
        List.copyOf(listeners).forEach(Runnable::run);
        if (check != null) {
            loop.execute(check::review);
        }
    }

    /** Under another list of regions, only a recovery can find out where the group's earlier calls are. */
    private void claimRegions() {
        List<String> before = claimed();
        addClaims();
        closeIfChanged(
                "it has called the regions %s, and this node would call %s",
                list.ofOwnProviders(before), list.ofOwnProviders(regionNames()));
        // The claims that were just added hide the change from the next leader, so the row keeps the list from before
        // it.
        List<String> listed = regionsChanged ? before : list.toStore();
        if (row.getListedRegionsCount() == 0 && !listed.isEmpty()) {
            save(row.toBuilder().addAllListedRegions(listed));
        }
        closeIfChanged(
                "its providers had the regions %s, and this node lists %s", row.getListedRegionsList(), list.entries());
    }

    private void closeIfChanged(String reason, List<String> before, List<String> now) {
        if (!before.isEmpty() && !Set.copyOf(before).equals(Set.copyOf(now))) {
            regionsChanged = true;
            close(reason.formatted(before, now));
        }
    }

    private void addRegions(List<Region> more) {
        for (Region region : more) {
            if (!regionNames().contains(region.name())) {
                regions.add(
                        new RegionFence(this, loop, region, names().of(row.getName(), id, region), leases.at(region)));
            }
        }
    }

    private void addClaims() {
        StoredFence.Builder next = row.toBuilder();
        regionNames().stream()
                .filter(name -> !claimed().contains(name))
                .forEach(name -> next.addClaims(FenceRow.firstClaim(name)));
        if (next.getClaimsCount() > row.getClaimsCount()) {
            save(next);
        }
    }

    private boolean lacksAWitness() {
        return !list.witnessing().isEmpty() && !regionNames().containsAll(list.namesOfWitnessing());
    }

    private List<String> regionNames() {
        return regions.stream().map(region -> region.region().name()).toList();
    }

    private List<String> claimed() {
        return row.getClaimsList().stream().map(StoredFence.Claim::getRegion).toList();
    }

    private int indexOf(Region region) {
        return claimed().indexOf(region.name());
    }

    private void draw(int timeline) {
        fence = fence.next(timeline, random);
        save(FenceRow.redrawn(row, fence, store.lastWrite()).toBuilder());
        regions.forEach(RegionFence::suspend);
    }

    private void save(StoredFence.Builder next) {
        row = next.build();
        FenceRow.write(store, row);
    }
}
