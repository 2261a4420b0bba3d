package larkspur.replication;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import larkspur.replication.v1.LoadReport;

/**
 * Chooses a group that a busy node should hand on, before it has become slow. Each move lowers the greater of two nodes' loads, or parts
 * two hot groups, so no series of moves can go round. See journal/leads-by-load.md.
 */
record LoadEvener(int self, NodeLoads loads) {
    /** On small machines, most seconds in which a loop was busier than this missed the latency limit. */
    static final double BUSY = 0.7;

    private static final double MOST_BUSY_HEIR = 0.75;

    /** A move that gains less is within the error of its estimate. */
    private static final double LEAST_GAIN = 0.1;

    /** Times the work of the median group. It is low, since a node that sheds orders makes its groups look lighter. */
    private static final int HOT = 2;

    /** @param peak how busy the busier of the two nodes will be */
    record Move(Replica replica, int heir, double peak, boolean partsHotGroups) {}

    Optional<Move> choose(Collection<Replica> replicas, boolean mayPart) {
        double busy = Math.min(loads.lastingBusyShare(), loads.own().getBusyShare());
        // A node that led nothing would stand idle beside peers that can barely carry its share.
        if (busy <= BUSY || replicas.isEmpty() || LeaderCounts.of(replicas).ledBy(self) < 2) {
            return Optional.empty();
        }
        LeaderCounts counts = LeaderCounts.of(replicas);
        Predicate<Replica> hot = hotAmong(replicas);
        boolean leadsTwoHot = mayPart && countLedBy(self, hot, replicas) > 1;
        List<Move> moves = new ArrayList<>();
        for (Replica replica : counts.groups()) {
            for (int node : replica.possibleHeirs()) {
                LoadReport peer = loads.of(node).orElse(null);
                if (peer == null
                        || peer.getRefusing()
                        || peer.getResting()
                        || !leadsItsOwn(node, counts)
                        || NodeLoads.losesMoreCpu(peer, loads.own())) {
                    continue;
                }
                double cost = loads.costToHeir(replica, peer);
                double heirs = loads.usualBusyShareOf(node) + cost;
                boolean parts = leadsTwoHot
                        && hot.test(replica)
                        && countLedBy(node, hot, replicas) == 0
                        && loads.usualBusyShareOf(node) <= busy - LEAST_GAIN;
                double peak = Math.max(heirs, busy - cost);
                boolean evens = (heirs <= Math.min(MOST_BUSY_HEIR, busy - LEAST_GAIN)
                                || (!hot.test(replica)
                                        && servesMoreThere(peer, counts.ledBy(node), counts.ledBy(self))))
                        && cost > 0
                        && counts.sharedWith(node).isUnderHalf(node, 0);
                if (parts || evens) {
                    moves.add(new Move(replica, node, peak, parts));
                }
            }
        }
        return moves.stream()
                .min(Comparator.comparing((Move move) -> !move.partsHotGroups).thenComparingDouble(Move::peak));
    }

    /**
     * Whether this node turns requests away that a faster peer would serve, however busy that is. A peer that refuses none may be busy with
     * a backlog, which gives way. Groups are counted, since those of a node that sheds look light.
     */
    private boolean servesMoreThere(LoadReport peer, long ledByPeer, long ledHere) {
        long ledThere = Math.max(ledByPeer, peer.getGroupsCount());
        return loads.own().getRefusing()
                && (double) (ledThere + 1) * NodeLoads.priceAt(peer)
                        < (1 - LEAST_GAIN) * (double) ledHere * NodeLoads.priceAt(loads.own());
    }

    /** Whether this node would lead two hot groups if it took that one. */
    static boolean wouldJoinHotGroups(Replica replica, Collection<Replica> replicas) {
        Predicate<Replica> hot = hotAmong(replicas);
        return hot.test(replica) && replicas.stream().filter(hot).anyMatch(Replica::leads);
    }

    /** A node that has given groups away takes them back by its own rules, which know how its earlier tries went. */
    private static boolean leadsItsOwn(int node, LeaderCounts counts) {
        var own = new LeaderCounts(counts.groups().stream()
                .filter(replica -> replica.group().assignment().rank(node) == 0)
                .toList());
        return own.ledBy(node) == own.groups().size();
    }

    private static Predicate<Replica> hotAmong(Collection<Replica> replicas) {
        long[] rates = LeaderCounts.of(replicas).groups().stream()
                .mapToLong(replica -> replica.work().perSecond())
                .sorted()
                .toArray();
        long usual = rates[(rates.length - 1) / 2];
        return replica -> replica.work().perSecond() > HOT * usual;
    }

    private static long countLedBy(int node, Predicate<Replica> which, Collection<Replica> replicas) {
        return new LeaderCounts(replicas.stream().filter(which).toList()).ledBy(node);
    }
}
