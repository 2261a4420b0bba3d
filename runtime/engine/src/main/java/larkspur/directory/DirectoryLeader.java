package larkspur.directory;

import static larkspur.directory.RollCall.REVIEWS_PER_HEARTBEAT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.directory.StandIns.Aim;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.Heartbeat;
import larkspur.directory.v1.News;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Splitting;
import larkspur.platform.Feature;
import larkspur.platform.Loop;
import larkspur.platform.Releases;
import larkspur.platform.v1.Release;
import larkspur.replication.GroupId;
import larkspur.replication.Memberships;
import larkspur.replication.Store;
import larkspur.replication.v1.LogPosition;
import larkspur.storage.Worker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory's leader, for one term. It listens to the nodes, finds which are lost, and sets each group's target. It only
 * ever proposes: each group changes its own members, so a wrong guess here costs a copy and never an answer.
 */
final class DirectoryLeader implements Store.Leader {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryLeader.class);
    /** Nodes join and drain in batches, and one plan for the whole batch moves less. */
    private static final int QUIET_REVIEWS = 3 * REVIEWS_PER_HEARTBEAT;

    /** How it reaches the nodes. */
    interface Audience {
        /** Takes the directory's whole map, once it has committed in this term. */
        void confirm(News map);

        /** Takes committed news into this node's own map. */
        void adopt(News news);

        /** Runs the task once that map shows all that it has been given. */
        void afterAdopted(Runnable task);

        /** Sends a node what that map has gained since a version. */
        void brief(int node, long since);
    }

    private final int self;
    private final Loop loop;
    private final Store store;
    private final MapRows ledger;
    private final ClusterMap clusterMap;
    private final Audience audience;
    private final Worker planner;
    private final RollCall roll;
    /** The version of each node's map, as it last said. */
    private final Map<Integer, Long> versions = new HashMap<>();

    private final Map<Integer, Release> releases = new HashMap<>();
    private final Set<Integer> shortOfDisk = new HashSet<>();
    private final Map<Integer, Heartbeat> lastHeartbeats = new HashMap<>();
    private final Traffic traffic = new Traffic();
    private final HotShards hotShards = new HotShards(traffic);
    private final HotGroups hot = new HotGroups();
    private final Set<GroupId> slight = new HashSet<>();
    private final List<Runnable> verdicts = new ArrayList<>();
    /** The requests to declare a node gone, which its next heartbeat refuses. */
    private final Map<Integer, List<Consumer<String>>> awaitingSilence = new HashMap<>();

    private Map<GroupId, List<Integer>> goals = Map.of();
    private Set<Integer> stillDraining = Set.of();
    private boolean planIsOld = true;
    private boolean planning;
    private long seatsChangedAt;
    private boolean current = true;
    private boolean hasSealed;
    private Runnable onDeposed = () -> {};

    /**
     * @param own this node's map
     * @param firstEntry of this term
     */
    DirectoryLeader(
            ClusterMap own, Store store, LogPosition firstEntry, LocalNode self, Worker planner, Audience audience) {
        this.planner = planner;
        this.self = self.node();
        this.loop = self.loop();
        this.store = store;
        this.ledger = new MapRows(own.founding(), store);
        this.clusterMap = ledger.clusterMap();
        this.audience = audience;
        this.roll = new RollCall(clusterMap, self.repairAfter());
        boolean rowsAreBehind = clusterMap.history().eras().isEmpty() || own.version() > clusterMap.version();
        if ((store.isColdStart() || rowsAreBehind) && !clusterMap.history().isApartFrom(own.history())) {
            ledger.beginEra(own, firstEntry, self.clock().instant(), self.random());
            int stored = ClusterVersion.in(clusterMap.settings());
            int version =
                    stored == 0 ? self.release().getNewestVersion() : Releases.versionOfData(self.release(), stored);
            if (version != stored) {
                ledger.setVersion(version);
            }
        }
        // Makes this tick seal.
        store.whenCommitted(() -> {});
        loop.schedule(roll.period(), this::review);
    }

    boolean isCurrent() {
        return current;
    }

    void onDeposed(Runnable task) {
        onDeposed = task;
    }

    RollCall roll() {
        return roll;
    }

    void hear(int node, long version, Heartbeat heartbeat) {
        if (node >= clusterMap.seats().size() || clusterMap.stateOf(node) == NodeRecord.State.GONE) {
            return;
        }
        roll.hear(node);
        versions.put(node, version);
        lastHeartbeats.put(node, heartbeat);
        traffic.hear(node, heartbeat, loop.nanoTime());
        releases.put(node, heartbeat.getRelease());
        awaitingSilence.getOrDefault(node, List.of()).forEach(answer -> refuseAsAlive(node, answer));
        awaitingSilence.remove(node);
        planIsOld |= heartbeat.getShortOfDisk() ? shortOfDisk.add(node) : shortOfDisk.remove(node);
        NodeRecord seat = clusterMap.seats().get(node);
        change(seat.toBuilder()
                .setProfile(heartbeat.getProfile())
                .setState(seat.getState() == NodeRecord.State.LOST ? NodeRecord.State.ACTIVE : seat.getState())
                .build());
        for (Heartbeat.Load load : heartbeat.getLoadsList()) {
            GroupId group = new GroupId(load.getService(), load.getShard());
            hot.hear(group, load.getBytesPerSecond());
            if (load.getSlight()) {
                slight.add(group);
            } else {
                slight.remove(group);
            }
        }
        for (Heartbeat.Report report : heartbeat.getReportsList()) {
            GroupPlacement groupPlacement =
                    clusterMap.groupPlacement(new GroupId(report.getService(), report.getShard()));
            if (!clusterMap.has(GroupPlacements.idOf(groupPlacement))) {
                continue;
            }
            GroupPlacement.Builder reported =
                    groupPlacement.toBuilder().setStarted(groupPlacement.getStarted() || report.getStarted());
            if (Memberships.isLater(report.getCommitted(), groupPlacement.getRecorded())) {
                reported.setRecorded(report.getCommitted());
            }
            if (report.hasColdStart() && !groupPlacement.getColdStartsList().contains(report.getColdStart())) {
                reported.addColdStarts(report.getColdStart());
            }
            if (!reported.build().equals(groupPlacement)) {
                ledger.put(reported);
            }
        }
        heartbeat.getReportsList().stream()
                .filter(report -> report.getShard() == clusterMap.shardMap().count())
                .findFirst()
                .ifPresent(this::admit);
    }

    /** A group that has been split off is reported once it has committed an entry, and until the map has it. */
    private void admit(Heartbeat.Report child) {
        ledger.put(clusterMap.groupPlacement(new GroupId(child.getService(), child.getShard())).toBuilder()
                .setRecorded(child.getCommitted())
                .setPlan(ledger.nextVersion())
                .setStarted(true));
        planIsOld = true;
        // Moves wait while splits follow each other, since they then copy smaller stores, and each once.
        seatsChangedAt = roll.reviews();
        reviewSplits();
        ledger.tellNextToSplit();
    }

    private void reviewSplits() {
        lastHeartbeats.keySet().removeIf(node -> !roll.isPresent(node));
        ledger.put(Splits.next(clusterMap, lastHeartbeats, !planIsOld && !planning));
    }

    /** Answers with the refusal, or an empty one, once this node's map shows the command and the moves that follow from it. */
    void execute(Command command, Consumer<String> answer) {
        if (command.hasRefresh()) {
            // No move follows from it, so it needn't wait for a review. Each batch for the archive asks one.
            answerWhenShown(List.of(() -> answer.accept("")));
            return;
        }
        switch (Commands.judge(clusterMap, command)) {
            case Commands.Refused(String reason) -> verdicts.add(() -> answer.accept(reason));
            // It would stop before any other node had heard of that.
            case Commands.Granted(NodeRecord seat)
            when seat.getNode() == self && seat.getState() == NodeRecord.State.GONE -> refuseAsAlive(self, answer);
            // The node that asks may be the only one that can't reach it. It repeats the request until it is answered.
            case Commands.Granted(NodeRecord seat)
            when seat.getState() == NodeRecord.State.GONE && roll.mayBeAlive(seat.getNode()) ->
                awaitingSilence
                        .computeIfAbsent(seat.getNode(), _ -> new ArrayList<>())
                        .add(answer);
            case Commands.Granted(NodeRecord seat) -> {
                boolean changed = change(seat);
                if (changed) {
                    ledger.record(
                            command,
                            command.hasDrain() ? "drain" : command.hasResume() ? "resume" : "gone",
                            seat.getNode());
                }
                if (changed && seat.getState() == NodeRecord.State.ACTIVE) {
                    roll.expect(seat.getNode());
                    versions.remove(seat.getNode());
                }
                verdicts.add(() -> answer.accept(""));
            }
            case Commands.SplitTo(int shards) -> {
                if (shards
                        != Math.max(
                                clusterMap.splitting().getWanted(),
                                clusterMap.shardMap().count())) {
                    ledger.record(command, "split", shards);
                }
                ledger.put(
                        shards == clusterMap.shardMap().count()
                                ? Splitting.getDefaultInstance()
                                : clusterMap.splitting().toBuilder()
                                        .setWanted(shards)
                                        .build());
                verdicts.add(() -> answer.accept(""));
            }
            case Commands.Changed(Map<String, Setting> changed, long atMillis) -> {
                Optional<String> refusal = Optional.ofNullable(changed.get(ClusterVersion.NAME))
                        .flatMap(wanted -> ClusterVersion.objectionTo(wanted, clusterMap, this::releaseOf));
                if (!changed.isEmpty() && refusal.isEmpty()) {
                    LOG.info("An operator has set {}", changed.keySet());
                    ledger.changeAndRecord(changed, atMillis, command.getBy());
                }
                verdicts.add(() -> answer.accept(refusal.orElse("")));
            }
            case Commands.Declared(NodeRecord seat, Map<String, Setting> changed) -> {
                NodeRecord before = clusterMap.seats().get(seat.getNode());
                if (!seat.getProfile().equals(before.getProfile())) {
                    change(seat);
                } else if (!seat.equals(before)) {
                    ledger.put(seat.toBuilder());
                }
                if (!changed.isEmpty()) {
                    LOG.info("Node {} has set {}", seat.getNode(), changed.keySet());
                    ledger.change(changed);
                }
                verdicts.add(() -> answer.accept(""));
            }
        }
    }

    private void refuseAsAlive(int node, Consumer<String> answer) {
        verdicts.add(() -> answer.accept(Directory.stillAnswers(node)));
    }

    @Override
    public void sealing() {
        if (!hasSealed) {
            // Only now, since whatever else joins the era's entry has the era's version too.
            hasSealed = true;
            News whole = clusterMap.since(0);
            store.whenCommitted(() -> audience.confirm(whole));
        }
        ledger.seal((news, concerned) -> {
            audience.adopt(news);
            audience.afterAdopted(() -> concerned.stream()
                    .filter(roll::isPresent)
                    .forEach(node -> audience.brief(node, versions.getOrDefault(node, 0L))));
        });
    }

    @Override
    public void deposed() {
        current = false;
        onDeposed.run();
    }

    private boolean change(NodeRecord seat) {
        int node = seat.getNode();
        if (node < clusterMap.seats().size() && clusterMap.seats().get(node).equals(seat)) {
            return false;
        }
        LOG.info("Node {} at {} is {}", node, seat.getProfile().getUrl(), seat.getState());
        ledger.put(seat.toBuilder());
        planIsOld = true;
        seatsChangedAt = roll.reviews();
        return true;
    }

    private void splitHotShard() {
        hotShards
                .review(clusterMap.shardMap(), clusterMap.activeNodes(), roll.period())
                .ifPresent(shards -> {
                    if (shards > clusterMap.splitting().getWanted()
                            && Splits.refusalOf(clusterMap, shards).isEmpty()) {
                        LOG.info(
                                "Splitting to {} shards, since shard {} stays hot",
                                shards,
                                clusterMap.shardMap().parentOf(shards - 1));
                        ledger.put(clusterMap.splitting().toBuilder()
                                .setWanted(shards)
                                .build());
                    }
                });
    }

    private void review() {
        if (!current) {
            return;
        }
        roll.review();
        callTheRoll();
        callOnTheSilent();
        traffic.keepOnly(roll::isPresent);
        splitHotShard();
        reviewSplits();
        // The first time, every node has reported, and nothing has been moved yet.
        if (roll.reviews() % QUIET_REVIEWS == 0) {
            planIsOld |= hot.review(clusterMap.groupPlacements().stream()
                    .map(GroupPlacements::idOf)
                    .toList());
        }
        if (!planning) {
            plan();
        }
        loop.schedule(roll.period(), this::review);
    }

    /** A large fleet's plan takes long, so another thread makes it, from a copy of the map. No target changes meanwhile. */
    private void plan() {
        List<Runnable> due = List.copyOf(verdicts);
        verdicts.clear();
        Set<Integer> draining = findStillDraining();
        if (!planIsOld && draining.equals(stillDraining)) {
            move(due);
            return;
        }
        planIsOld = false;
        planning = true;
        stillDraining = draining;
        News map = clusterMap.since(0);
        Set<Integer> full = Set.copyOf(shortOfDisk);
        Map<GroupId, Integer> weights = hot.weights();
        planner.call(
                () -> Planner.goals(ClusterMap.of(clusterMap.founding(), map), full, draining, weights), planned -> {
                    planning = false;
                    if (current) {
                        goals = planned;
                        List.copyOf(clusterMap.groupPlacements())
                                .forEach(group ->
                                        aim(group, new Aim(group.getTargetList(), GroupPlacements.homeOf(group))));
                        move(due);
                    }
                });
    }

    /** @param due the verdicts on the commands that the goals take into account */
    private void move(List<Runnable> due) {
        Predicate<Integer> silent = node -> !roll.mayBeAlive(node);
        Mover mover = new Mover(clusterMap, roll::isPresent, silent, shortOfDisk, slight);
        if (Feature.STAND_INS.isOnAt(ClusterVersion.in(clusterMap.settings()))) {
            new StandIns(clusterMap, roll::isPresent, silent, roll::hasOutlived, shortOfDisk, mover)
                    .steps(goals)
                    .forEach((group, aim) -> aim(clusterMap.groupPlacement(group), aim));
        }
        mover.steps(goals, roll.reviews() - seatsChangedAt < QUIET_REVIEWS)
                .forEach((group, target) -> aim(clusterMap.groupPlacement(group), new Aim(target)));
        answerWhenShown(due);
    }

    private void answerWhenShown(List<Runnable> due) {
        if (!due.isEmpty()) {
            // The tick's news is queued when it is sealed, behind this task. So the answers wait for one more round.
            store.whenCommitted(
                    () -> store.whenConfirmed(() -> audience.afterAdopted(() -> due.forEach(Runnable::run))));
        }
    }

    private Set<Integer> findStillDraining() {
        return clusterMap.seats().stream()
                .filter(seat -> seat.getState() == NodeRecord.State.DRAINING)
                .map(NodeRecord::getNode)
                .filter(node -> !roll.isOverdue(node))
                .filter(node -> clusterMap.groupPlacements().stream()
                        .anyMatch(groupPlacement ->
                                GroupPlacements.nodesOf(groupPlacement).contains(node)))
                .collect(Collectors.toSet());
    }

    private void aim(GroupPlacement groupPlacement, Aim aim) {
        List<Integer> target = aim.target();
        GroupPlacement.Builder next = groupPlacement.toBuilder();
        boolean moves = !target.equals(groupPlacement.getTargetList());
        if (moves) {
            LOG.info(
                    aim.home().equals(target)
                            ? "Moving {} from nodes {} to {}"
                            : "Giving {} a stand-in, so that nodes {} become {}",
                    GroupPlacements.idOf(groupPlacement),
                    groupPlacement.getTargetList(),
                    target);
        }
        if (moves || groupPlacement.getAbsentCount() > 0) {
            next = GroupPlacements.retarget(groupPlacement, target, ledger.nextVersion());
        }
        next.clearHome().addAllHome(aim.home().equals(target) ? List.of() : aim.home());
        next.setUnfinished(!aim.home().equals(goals.get(GroupPlacements.idOf(groupPlacement))));
        if (!next.build().equals(groupPlacement)) {
            ledger.put(next);
        }
    }

    private void callTheRoll() {
        List<NodeRecord> expected = clusterMap.seats().stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE || seat.getState() == NodeRecord.State.LOST)
                .toList();
        List<NodeRecord> absent = expected.stream()
                .filter(seat -> !roll.isPresent(seat.getNode()))
                .toList();
        // If most nodes are silent, and on most machines, the fault is more likely in the network. One machine can have
        // most of the nodes.
        List<Integer> missing = active(absent).toList();
        List<Integer> all = Stream.concat(
                        active(expected), stillDraining.stream().filter(roll::isPresent))
                .toList();
        boolean believable = 2 * missing.size() <= all.size() || 2 * countMachines(missing) <= countMachines(all);
        for (NodeRecord seat : absent) {
            if (believable && roll.isOverdue(seat.getNode())) {
                change(seat.toBuilder().setState(NodeRecord.State.LOST).build());
            }
        }
    }

    /**
     * Calls each once a heartbeat. A founder with an empty disk may know of no node that is still here. Nor do nodes that are restored
     * from a backup in which they were the whole cluster, and they {@linkplain ColdStartWait wait} only a little for this call.
     */
    private void callOnTheSilent() {
        clusterMap.seats().stream()
                .filter(seat -> (roll.reviews() + seat.getNode()) % REVIEWS_PER_HEARTBEAT == 0
                        && !roll.isPresent(seat.getNode())
                        && clusterMap.keepsItsAddress(seat))
                // Active nodes first get the time to find a new leader by themselves.
                .filter(seat ->
                        seat.getState() != NodeRecord.State.ACTIVE || roll.reviews() > 2 * REVIEWS_PER_HEARTBEAT)
                .forEach(seat -> audience.brief(seat.getNode(), Long.MAX_VALUE));
    }

    private static Stream<Integer> active(List<NodeRecord> seats) {
        return seats.stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE)
                .map(NodeRecord::getNode);
    }

    private long countMachines(List<Integer> nodes) {
        return Location.countMachines(nodes.stream().map(clusterMap::locationOf));
    }

    private Optional<Release> releaseOf(int node) {
        return Optional.ofNullable(releases.get(node)).filter(_ -> roll.isPresent(node));
    }
}
