package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import larkspur.api.Topology;
import larkspur.directory.Directory;
import larkspur.directory.Location;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Profile;
import larkspur.platform.Loop;

/**
 * The operator who adds, drains and buries nodes. It goes by what a node at random tells it, and asks again until that shows
 * what it wants.
 */
final class Caretaker {
    private static final Duration ROUND = Duration.ofMillis(500);
    /** Longer than a node takes to answer a command, unless it has stopped. */
    private static final Duration PATIENCE = Duration.ofSeconds(12);

    private static final Duration LONG_WITHOUT_LEADER = Duration.ofSeconds(20);

    /** What is to become of a node. */
    enum Wish {
        ACTIVE,
        DRAINED,
        /** Drained, and then switched off as soon as the answer to a drain says that it may be. */
        SWITCHED_OFF,
        /** It is destroyed, and nothing is done about that unless the cluster can't go on by itself. */
        FORGOTTEN,
        GONE
    }

    private final Loop loop;
    private final Dice dice;
    private final Story story;
    private final Fleet fleet;
    private final SortedMap<Integer, Wish> wishes = new TreeMap<>();
    /** With the member that each asked last. */
    private final Map<Profile, Integer> joiners = new LinkedHashMap<>();
    /** The nodes and applicants whose commands are on their way. */
    private final Map<Object, Loop.Timer> awaited = new LinkedHashMap<>();

    /** The nodes that it has started on empty folders, until they are ready. */
    private final SortedSet<Integer> rebuilt = new TreeSet<>();

    private long rebuiltAtNanos;
    private int applications;
    private long allLedAtNanos;

    Caretaker(Loop loop, Dice dice, Story story, Fleet fleet) {
        this.loop = loop;
        this.dice = dice;
        this.story = story;
        this.fleet = fleet;
        loop.schedule(ROUND, this::makeRound);
    }

    /** Starts a new node that is like this one: in its zone, on any machine that it names, and for its services. */
    void addLike(Profile model) {
        String host = "joiner" + applications++ + ".invalid";
        joiners.put(
                model.toBuilder()
                        .setUrl("http://" + host + ":8080")
                        .setPeer(host + ":8180")
                        .build(),
                0);
    }

    void wish(int node, Wish wish) {
        wishes.put(node, wish);
    }

    /** Returns what takes it back to today's wishes. */
    Runnable noteWishes() {
        SortedMap<Integer, Wish> wished = new TreeMap<>(wishes);
        Map<Profile, Integer> joining = new LinkedHashMap<>(joiners);
        return () -> {
            forgetWishes();
            wishes.putAll(wished);
            joiners.putAll(joining);
        };
    }

    void forgetWishes() {
        wishes.clear();
        joiners.clear();
        awaited.values().forEach(Loop.Timer::cancel);
        awaited.clear();
    }

    Wish wishFor(int node) {
        return wishes.getOrDefault(node, Wish.ACTIVE);
    }

    /** What it has asked for and not yet got, in words. */
    List<String> unfinished() {
        List<String> left = new ArrayList<>();
        joiners.keySet().forEach(profile -> left.add(profile.getUrl() + " has not joined"));
        awaited.keySet().forEach(_ -> left.add("a command is on its way"));
        List<NodeRecord> seats = fleet.newestMap().seats();
        wishes.forEach((node, wish) -> {
            NodeRecord.State state = seats.get(node).getState();
            boolean granted = switch (wish) {
                case ACTIVE -> state == NodeRecord.State.ACTIVE;
                case DRAINED -> state == NodeRecord.State.DRAINING;
                case SWITCHED_OFF -> state == NodeRecord.State.DRAINING && !fleet.isInService(node);
                case FORGOTTEN -> state == NodeRecord.State.LOST || state == NodeRecord.State.DRAINING;
                case GONE -> state == NodeRecord.State.GONE;
            };
            if (!granted) {
                left.add("node " + node + " is " + state + ", and should be " + wish);
            }
        });
        return left;
    }

    private void makeRound() {
        loop.schedule(ROUND, this::makeRound);
        if (fleet.leaders().isEveryGroupLed()) {
            allLedAtNanos = loop.nanoTime();
        }
        fleet.inService().stream().filter(fleet::isAlive).forEach(this::vouchForSolePeer);
        releaseTwoEmptyNodes();
        if (joiners.isEmpty() && wishes.isEmpty()) {
            return;
        }
        List<Integer> up = fleet.inService().stream().filter(fleet::isAlive).toList();
        if (up.isEmpty()) {
            return;
        }
        List.copyOf(joiners.keySet()).forEach(profile -> apply(profile, dice.pick(up)));
        int through = dice.pick(up);
        for (Topology.Node node : fleet.node(through).cluster().topology().nodes()) {
            if (wishes.containsKey(node.id()) && !awaited.containsKey(node.id())) {
                tend(node.id(), node.state(), through);
            }
        }
    }

    /** The runbook's step. The word is true, since {@link LostDisks} lets no disk go while another node's displaced process lives. */
    private void vouchForSolePeer(int node) {
        if (!fleet.cluster().stores(node).soleWitnesses().isEmpty()
                && fleet.cluster().disk(node).list("one-peer").equals(List.of("mark"))) {
            story.tell("an operator lets node " + node + " go by its only peer");
            story.count("words for a sole peer", 1);
            fleet.cluster().disk(node).open("one-peer/release").close();
        }
    }

    /**
     * The runbook's step for two lost disks. A storm may take a second disk once a group has two voters, since each of them has all that it has
     * committed. The word is given only if two nodes that this operator rebuilt are both on hold, so it hides no wait after a single loss.
     */
    private void releaseTwoEmptyNodes() {
        rebuilt.removeIf(node -> !fleet.isInService(node) || (fleet.isAlive(node) && fleet.isReady(node)));
        if (rebuilt.size() < 2
                || !isLongLeaderless()
                || loop.nanoTime() - rebuiltAtNanos < LONG_WITHOUT_LEADER.toNanos()) {
            return;
        }
        List<Integer> onHold = rebuilt.stream()
                .filter(node -> fleet.cluster().disk(node).list("on-hold").equals(List.of("mark")))
                .toList();
        if (onHold.size() > 1 && fleet.inService().stream().allMatch(fleet::isAlive)) {
            story.tell("an operator ends the hold of nodes " + onHold);
            story.count("words for two lost disks", 1);
            onHold.forEach(
                    node -> fleet.cluster().disk(node).open("on-hold/release").close());
        }
    }

    /** As a node's reception does: a URL that its map knows is given its number and that map. */
    private void apply(Profile profile, int anyMember) {
        int member = awaited.containsKey(profile) ? Objects.requireNonNull(joiners.get(profile)) : anyMember;
        Optional<NodeRecord> seat = fleet.map(member).seatAt(profile.getUrl());
        if (seat.isPresent()) {
            joiners.remove(profile);
            story.tell("node " + seat.get().getNode() + " joins, in zone '" + profile.getZone() + "'");
            story.count("nodes that joined", 1);
            fleet.add(seat.get().getNode(), profile, fleet.map(member).since(0));
        } else if (!awaited.containsKey(profile)) {
            joiners.put(profile, member);
            Runnable answered = await(profile);
            on(
                    member,
                    () -> fleet.node(member)
                            .directory()
                            .submit(Command.newBuilder().setJoin(profile), _ -> answered.run()));
        }
    }

    private void tend(int node, Topology.State state, int through) {
        boolean draining = state == Topology.State.DRAINING || state == Topology.State.DRAINED;
        if (state == Topology.State.GONE) {
            wish(node, Wish.GONE);
        }
        switch (wishFor(node)) {
            case ACTIVE -> {
                if (draining) {
                    act(node, Topology.Action.RESUME, through);
                }
            }
            case DRAINED, SWITCHED_OFF -> {
                if (!draining) {
                    act(node, Topology.Action.DRAIN, through);
                } else if (wishFor(node) == Wish.SWITCHED_OFF
                        && fleet.isInService(node)
                        && state == Topology.State.DRAINED) {
                    // An old map may show an earlier drain. Like `nodes drain`, it goes by the answer to a command.
                    act(node, Topology.Action.DRAIN, through);
                } else if (lacksRoomFor(node)) {
                    addLike(fleet.profile(node).toBuilder().clearMachine().build());
                }
            }
            case FORGOTTEN -> {
                if (isWaitedFor(node) || isLongLeaderless() || hasLostMostOfItsZone(node)) {
                    wish(node, Wish.GONE);
                }
            }
            case GONE -> {
                if (state != Topology.State.GONE) {
                    act(node, Topology.Action.DECLARE_GONE, through);
                }
            }
        }
    }

    /** The directory refuses a drain for which there is no room, but it may have counted on a node that was destroyed. */
    private boolean lacksRoomFor(int node) {
        if (!joiners.isEmpty() || !(wishes.containsValue(Wish.FORGOTTEN) || wishes.containsValue(Wish.GONE))) {
            return false;
        }
        List<Profile> staying = fleet.inService().stream()
                .filter(other -> wishFor(other) == Wish.ACTIVE)
                .map(fleet::profile)
                .toList();
        return staying.stream()
                                .map(profile -> Location.of(profile).machine())
                                .distinct()
                                .count()
                        < Layout.COPIES
                || fleet.profile(node).getServicesList().stream()
                        .anyMatch(service -> staying.stream()
                                        .filter(other -> other.getServicesList().contains(service))
                                        .count()
                                < Layout.COPIES);
    }

    private void switchOff(int node) {
        if (wishFor(node) == Wish.SWITCHED_OFF && fleet.isInService(node)) {
            story.tell("node " + node + " is drained, and is switched off");
            story.count("nodes switched off", 1);
            fleet.retire(node);
        }
    }

    /** The cluster takes that for the zone's outage, and waits 60 times as long, unless an operator says that the nodes won't return. */
    private boolean hasLostMostOfItsZone(int node) {
        String zone = fleet.profile(node).getZone();
        List<NodeRecord> active = fleet.newestMap().seats().stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE
                        && seat.getProfile().getZone().equals(zone))
                .toList();
        List<String> lost = active.stream()
                .filter(seat -> wishFor(seat.getNode()) == Wish.FORGOTTEN)
                .map(seat -> Location.of(seat.getProfile()).machine())
                .toList();
        return !zone.isEmpty()
                && 2 * lost.size() > active.size()
                && lost.stream().distinct().count() > 1;
    }

    private boolean isWaitedFor(int node) {
        return fleet.inService().stream()
                .filter(fleet::isAlive)
                .flatMap(other -> fleet.replicas(other).stream())
                .anyMatch(replica -> replica.waitingFor().contains(node));
    }

    /** Some group has had no leader for longer than any fault lasts. */
    private boolean isLongLeaderless() {
        return loop.nanoTime() - allLedAtNanos > LONG_WITHOUT_LEADER.toNanos();
    }

    private boolean isDirectoryLongLeaderless() {
        return isLongLeaderless()
                && fleet.inService().stream()
                        .flatMap(other -> fleet.replicas(other).stream())
                        .filter(replica -> replica.id().equals(Directory.GROUP))
                        .allMatch(replica -> replica.leadership() == null);
    }

    private void act(int node, Topology.Action action, int through) {
        story.tell("an operator asks node " + through + " to " + action + " node " + node);
        Runnable answered = await(node);
        Wish wish = wishFor(node);
        on(
                through,
                () -> fleet.node(through).cluster().act(node, action, "", result -> {
                    answered.run();
                    story.tell(action + " of node " + node + ": " + result);
                    story.count(action + " answered " + result.getClass().getSimpleName(), 1);
                    if (result instanceof Topology.Done
                            && fleet.node(through)
                                            .cluster()
                                            .topology()
                                            .nodes()
                                            .get(node)
                                            .state()
                                    == Topology.State.DRAINED) {
                        loop.execute(() -> switchOff(node));
                    }
                    boolean hopeless =
                            result instanceof Topology.NoAnswer && wish == Wish.GONE && isDirectoryLongLeaderless();
                    if ((result instanceof Topology.Refused || hopeless) && wishFor(node) == wish) {
                        loop.execute(() -> giveUp(node, action));
                    }
                }));
    }

    /** Does as the refusal or the runbook says. */
    private void giveUp(int node, Topology.Action action) {
        if (action == Topology.Action.DECLARE_GONE && !fleet.isInService(node)) {
            story.tell("node " + node + " is rebuilt with an empty disk");
            fleet.rebuild(node);
            rebuilt.add(node);
            rebuiltAtNanos = loop.nanoTime();
        }
        wish(node, fleet.isInService(node) ? Wish.ACTIVE : Wish.FORGOTTEN);
    }

    private Runnable await(Object subject) {
        Loop.Timer patience = loop.schedule(PATIENCE, () -> awaited.remove(subject));
        awaited.put(subject, patience);
        return () -> {
            patience.cancel();
            awaited.remove(subject, patience);
        };
    }

    private void on(int node, Runnable task) {
        fleet.cluster().process(node).loop().execute(task);
    }
}
