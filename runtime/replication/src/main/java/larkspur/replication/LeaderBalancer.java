package larkspur.replication;

import static larkspur.replication.NodeLoads.AT_EASE;
import static larkspur.replication.NodeLoads.GRAVE_MILLIS;
import static larkspur.replication.NodeLoads.losesMoreCpu;
import static larkspur.replication.NodeLoads.workOf;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import larkspur.platform.Loop;
import larkspur.replication.v1.LoadReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a slow or {@linkplain LoadEvener busy} node give its groups to faster peers, as far as those have room, and says when it may take them back. The map's targets
 * stay as they are, so the directory sees nothing to undo. See journal/leaving-a-sick-node.md.
 */
final class LeaderBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);

    /** How busy a peer may become. Beyond this its own requests would miss their limit. */
    private static final double MOST_BUSY_HEIR = 0.8;

    private static final double MOST_BUSY_HEIR_IF_GRAVE = 0.95;

    /** From here on a node can't take a peer's group on top of its own without missing the limits. */
    private static final double NEAR_CAPACITY = 0.55;

    private static final double CLEARLY_BUSIER = 0.1;

    /** Two more reports from each peer, which show whether the same trouble has hit them all. */
    private static final Duration DOUBT = Duration.ofMillis(600);

    /** After this, all reports show what the last round has changed. */
    private static final Duration ROUND = Duration.ofMillis(1400);

    /** Taking groups over makes a node slow for a moment. */
    private static final Duration SETTLING = Duration.ofSeconds(4);

    /** A node that is overloaded so soon after inheriting a group has probably inherited the overload. */
    private static final Duration PROBATION = Duration.ofSeconds(30);

    private static final double NEGLIGIBLE_PART = 0.005;

    /** Times the work of the median group. */
    private static final int HOT = 4;

    private final int self;
    private final Loop loop;
    private final NodeLoads loads;
    private final Rest rest;

    /** A backlog makes groups look hot in turn, and they come back once it has moved on. */
    private final Rest restFromParting;

    private int inherited;
    private long mayGiveAt;
    private long mayInheritAt;
    private long movedAt;
    private long invitedAt;

    LeaderBalancer(Machine machine, NodeLoads loads) {
        this.self = machine.node();
        this.loop = machine.loop();
        this.loads = loads;
        this.mayGiveAt = loop.nanoTime();
        this.mayInheritAt = mayGiveAt;
        this.movedAt = mayGiveAt;
        this.invitedAt = mayGiveAt - SETTLING.toNanos();
        this.rest = new Rest(loop);
        this.restFromParting = new Rest(loop);
    }

    void onHeartbeat(Collection<Replica> replicas) {
        Set<Integer> peers = new TreeSet<>();
        int inheritedBefore = inherited;
        inherited = 0;
        for (Replica replica : replicas) {
            peers.addAll(replica.group().members().getVotersList());
            inherited += replica.leads() && replica.group().assignment().rank(self) > 0 ? 1 : 0;
        }
        peers.remove(self);
        loads.report(replicas, !rest.isOver(1) || loop.nanoTime() - mayInheritAt < 0, peers);
        if (inherited > inheritedBefore) {
            movedAt = loop.nanoTime();
            giveNothingFor(SETTLING);
        } else if (evensOut(replicas)) {
            movedAt = loop.nanoTime();
            giveNothingFor(ROUND);
        } else if (peers.stream().noneMatch(node -> asHeir(node).isPresent())) {
            giveNothingFor(DOUBT);
        } else if ((loop.nanoTime() - mayGiveAt >= followersLagNanos() && !maySoonPass(peers)) || loads.isRemote()) {
            giveAway(replicas);
        }
    }

    /**
     * Whether this node has room to lead the group, and is likely to be well. It tries sooner for a leader that has been busy for
     * seconds, and at once for a busy one that leads most of their groups. A leader that is to leave the group is never kept waiting.
     */
    boolean mayTakeBack(Replica replica, Collection<Replica> replicas) {
        Stores.Leadership leader = replica.leadership();
        if (leader == null || !replica.group().assignment().target().contains(leader.node())) {
            return true;
        }
        LoadReport own = loads.own();
        LoadReport leaders = loads.of(leader.node()).orElse(own);
        // A group that makes most of its leader's work has shown there what it costs, and would bring that load along.
        boolean dominates = 3 * replica.work().perSecond() > 2 * workOf(leaders) && !losesMoreCpu(leaders, own);
        double busyAfter =
                own.getBusyShare() + (dominates ? NodeLoads.costAt(leaders, replica) : loads.costOf(replica, leaders));
        LeaderCounts counts = LeaderCounts.of(replicas);
        LeaderCounts shared = counts.sharedWith(leader.node());
        boolean underHalf = counts.isUnderHalf(self, 0);
        boolean hasRoom = busyAfter <= (underHalf && !dominates ? Math.max(AT_EASE, leaders.getBusyShare()) : AT_EASE);
        // A second hand-over, from one heir to the other, must even their loads out or be cheap.
        boolean isWorthIt = replica.group().assignment().rank(self) == 0
                || (underHalf
                        && (shared.ledBy(leader.node()) > shared.ledBy(self) + 1
                                || Math.max(busyAfter, leaders.getBusyShare()) <= AT_EASE / 2));
        if (!hasRoom || !isWorthIt || (busyAfter > AT_EASE && LoadEvener.wouldJoinHotGroups(replica, replicas))) {
            return false;
        }
        boolean needed = (leaders.getBestMillis() >= GRAVE_MILLIS && NodeLoads.isFarSlower(leaders, own))
                || (loads.lastingBusyShareOf(leader.node()) > LoadEvener.BUSY
                        && busyAfter <= AT_EASE
                        && !losesMoreCpu(own, leaders));
        boolean piled = leaders.getBusyShare() > AT_EASE
                && NodeLoads.delayMillis(own) <= NodeLoads.SLOW_MILLIS
                && shared.isPiledOn(leader.node(), self);
        // The estimate above takes the better of two prices, so a slow machine would fit by it again and again.
        boolean mayBeEarly = !rest.wasTooMuch(workOf(own) + replica.work().addedForHeir())
                || leaders.getBusyShare() <= AT_EASE
                || losesMoreCpu(leaders, own)
                || (piled && leaders.getRefusing());
        return (mayBeEarly && needed && rest.isOver(0.25))
                || (((mayBeEarly && piled) || rest.isOver(1)) && !losesMoreCpu(own, leaders));
    }

    /** This node has asked for a group back. Its reports show that work only later, so it takes no other's groups meanwhile. */
    void noteInvitation() {
        rest.noteTry();
        invitedAt = loop.nanoTime();
        mayInheritAt = loop.nanoTime() + SETTLING.toNanos();
    }

    /** Hands one group on, if that evens out a load which has lasted since the last change of leaders. */
    private boolean evensOut(Collection<Replica> replicas) {
        if (loop.nanoTime() - movedAt < NodeLoads.LASTING.toNanos()) {
            return false;
        }
        Optional<LoadEvener.Move> move = new LoadEvener(self, loads).choose(replicas, restFromParting.isOver(1));
        move.ifPresent(chosen -> {
            chosen.replica().giveWayTo(chosen.heir());
            // The heir of a hot group may need this node for its lighter ones.
            if (chosen.partsHotGroups()) {
                restFromParting.begin(Double.POSITIVE_INFINITY);
            } else {
                rest.begin(loads.own().getRefusing() ? workOf(loads.own()) : Double.POSITIVE_INFINITY);
            }
            LOG.info(
                    "Handing {} to node {}, since this node's loop has for seconds been {}% busy, and that one's {}%",
                    chosen.replica().group().id(),
                    chosen.heir(),
                    Math.round(100 * loads.lastingBusyShare()),
                    Math.round(100 * loads.usualBusyShareOf(chosen.heir())));
        });
        return move.isPresent();
    }

    /** A peer that rests may be worse off once it leads. That is worth the risk only if the trouble here is plainly not load. */
    private Optional<LoadReport> asHeir(int node) {
        LoadReport own = loads.own();
        return loads.of(node)
                .filter(peer -> NodeLoads.isFarSlower(own, peer) && !peer.getRefusing())
                .filter(peer -> !isBetterWaitedOut(own, peer))
                .filter(peer -> isSickBeside(peer) || !(peer.getResting() || losesMoreCpu(peer, own)));
    }

    /** Whether this node is gravely slow with time to spare, or its host takes its core. */
    private boolean isSickBeside(LoadReport peer) {
        LoadReport own = loads.own();
        return (NodeLoads.delayMillis(own) >= GRAVE_MILLIS && !isLoaded()) || losesMoreCpu(own, peer);
    }

    /** Near their capacity, each node in turn is a little slow for a moment. A hand-over would then overload its heir, and that one the next. */
    private boolean isBetterWaitedOut(LoadReport own, LoadReport peer) {
        return !rest.wouldRelapse()
                && NodeLoads.delayMillis(own) < NodeLoads.GRAVE_MILLIS
                && peer.getBusyShare() > NEAR_CAPACITY
                && own.getBusyShare() < peer.getBusyShare() + CLEARLY_BUSIER;
    }

    /** Whether a lack of CPU is only a few seconds old, or a queue may be what the last hand-over has left. */
    private boolean maySoonPass(Set<Integer> peers) {
        if (loads.isMostlyQueueing() && loop.nanoTime() - invitedAt < SETTLING.toNanos()) {
            return true;
        }
        return (loads.isOnlyShortOfCpu() || mayBeABurst(peers))
                && (loads.own().getBestMillis() <= NodeLoads.SLOW_MILLIS
                        || loop.nanoTime() - movedAt < NodeLoads.LASTING.toNanos());
    }

    /** Whether this node has a queue, though it is not much slower at its work than its peers. An heir would soon have one too. */
    private boolean mayBeABurst(Set<Integer> peers) {
        return loads.isMostlyQueueing()
                && peers.stream()
                        .flatMap(node -> loads.of(node).stream())
                        .noneMatch(peer -> !mayBeLoad(peer) || NodeLoads.isFarDearer(loads.own(), peer));
    }

    /** A follower may be one sync behind its leader in finding that their disks are equally slow. */
    private long followersLagNanos() {
        return Math.min(loop.load().usualSync().toNanos(), DOUBT.toNanos());
    }

    private void giveNothingFor(Duration time) {
        mayGiveAt += Math.max(0, loop.nanoTime() + time.toNanos() - mayGiveAt);
    }

    /** The lightest go first, so that a hot group ends up alone on its node. */
    private void giveAway(Collection<Replica> replicas) {
        int delayMillis = NodeLoads.delayMillis(loads.own());
        List<Replica> led = replicas.stream()
                .filter(replica -> replica.leads() && replica.work().perSecond() > 0)
                .sorted(Comparator.comparingLong(replica -> replica.work().perSecond()))
                .toList();
        long usualBytes = LeaderCounts.usualLastingBytes(replicas);
        LeaderCounts counts = LeaderCounts.of(replicas);
        int most = mostToGive(led.size(), delayMillis);
        Map<Integer, Double> added = new HashMap<>();
        Map<Integer, Integer> taken = new HashMap<>();
        IntPredicate underHalf = node -> counts.sharedWith(node).isUnderHalf(node, taken.getOrDefault(node, 0));
        Comparator<Integer> fullLast = Comparator.<Integer, Boolean>comparing(node -> !underHalf.test(node))
                .thenComparingDouble(node -> loads.usualBusyShareOf(node) + added.getOrDefault(node, 0.0));
        // A slight lack of CPU would only move to an heir that became as busy as this node.
        double evenShare =
                loads.isOnlyShortOfCpu() ? loads.own().getBusyShare() - CLEARLY_BUSIER : Double.POSITIVE_INFINITY;
        int given = 0;
        for (Replica replica : led) {
            for (int node : replica.possibleHeirs().stream().sorted(fullLast).toList()) {
                LoadReport peer = asHeir(node).orElse(null);
                if (peer != null
                        && given < most
                        && (isSickBeside(peer) || underHalf.test(node))
                        && (!mayBeLoad(peer) || (wouldRelieve(replica) && !isTheTrouble(replica, usualBytes, peer)))
                        && peer.getBusyShare() + added.getOrDefault(node, 0.0) + loads.costToHeir(replica, peer)
                                <= Math.min(mostBusy(peer), evenShare)) {
                    evenShare -= loads.costToHeir(replica, peer);
                    added.merge(node, loads.costToHeir(replica, peer), Double::sum);
                    replica.giveWayTo(node);
                    taken.merge(node, 1, Integer::sum);
                    given++;
                    break;
                }
            }
        }
        if (given > 0) {
            movedAt = loop.nanoTime();
            rest.begin(isLoaded() ? workOf(loads.own()) : Double.POSITIVE_INFINITY);
            giveNothingFor(ROUND);
            LOG.warn(
                    "Handing {} of {} busy groups to nodes {}, since this node holds requests up for {} ms, of which {} on its links and {} in one turn or sync. Its loop is {}% busy",
                    given,
                    led.size(),
                    added.keySet(),
                    delayMillis,
                    loads.own().getLinkMillis(),
                    loads.stallMillis(),
                    Math.round(100 * loads.own().getBusyShare()));
        }
    }

    /** Half may be enough for a node that is only a little slow, or has a queue. The queue must have time to go before the last group does. */
    private int mostToGive(int led, int delayMillis) {
        if (loads.isMostlyQueueing()) {
            return led == 1 && loop.nanoTime() - movedAt < NodeLoads.LASTING.toNanos() ? 0 : Math.ceilDiv(led, 2);
        }
        return delayMillis >= GRAVE_MILLIS ? led : Math.ceilDiv(led, 2);
    }

    /** A node that sheds orders may sleep for nearly half of the time, and yet have long queues or long turns. */
    private boolean isLoaded() {
        return loads.own().getBusyShare() > AT_EASE || loads.isMostlyQueueing() || loads.shedsForItsLoop();
    }

    /** An overloaded node sheds orders, so its groups look far lighter than they will be on their heir. */
    private boolean mayBeLoad(LoadReport peer) {
        return isLoaded() && !losesMoreCpu(loads.own(), peer);
    }

    /** A peer that is slow itself may have room only because it is shedding orders. */
    private double mostBusy(LoadReport heir) {
        if (NodeLoads.delayMillis(heir) > NodeLoads.SLOW_MILLIS) {
            return AT_EASE;
        }
        if (heir.getResting()) {
            // Its own groups may have been too much for it.
            return LoadEvener.BUSY;
        }
        return NodeLoads.delayMillis(loads.own()) >= GRAVE_MILLIS && !mayBeLoad(heir)
                ? MOST_BUSY_HEIR_IF_GRAVE
                : MOST_BUSY_HEIR;
    }

    /** Whether the group is so hot that it would slow the peer down too. Shedding hides that, so its work over minutes counts as well. */
    private boolean isTheTrouble(Replica replica, long usualLastingBytes, LoadReport peer) {
        long work = replica.work().perSecond();
        // A peer's low price says nothing of more work than it has done.
        boolean hotNow = work > workOf(peer) / (NodeLoads.isFarDearer(loads.own(), peer) ? 1 : 2);
        boolean hotOfLate =
                replica.rate().lastingBytesPerSecond() > HOT * usualLastingBytes && peer.getBusyShare() > AT_EASE / 3;
        return hotNow || hotOfLate || replica.hasInheritedWithin(PROBATION);
    }

    private boolean wouldRelieve(Replica replica) {
        return replica.work().perSecond() > NEGLIGIBLE_PART * workOf(loads.own());
    }
}
