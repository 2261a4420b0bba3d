package larkspur.node;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import larkspur.api.AcceptedKeys.Freshness;
import larkspur.api.v1.NodeReport;
import larkspur.directory.Directory;
import larkspur.platform.Loop;
import larkspur.replication.Stores;

/**
 * Tells whether this node would have heard by now that a key was replaced. The directory's heartbeats vouch for that. Without them
 * a group that works does, by a report whose settings are no later than this node's. So orders need no directory.
 */
final class KeyFreshness {
    /** Several failovers long, so that only a node without any leader runs out of it. */
    private static final Duration TRUSTED_FOR = Duration.ofSeconds(10);

    private static final Duration STEP = Duration.ofMillis(100);

    private final int self;
    private final Loop loop;
    private final Directory directory;
    private final Stores stores;
    private final Reports reports;
    private final ShardProbe probe;
    private final Runnable onReturn;
    private long vouchedNanos;
    private int turn;
    /** A node that has never been sent a key asks nobody. */
    private boolean inUse;

    KeyFreshness(
            int self,
            Loop loop,
            Directory directory,
            Stores stores,
            Reports reports,
            ShardProbe probe,
            Runnable onReturn) {
        this.self = self;
        this.loop = loop;
        this.directory = directory;
        this.stores = stores;
        this.reports = reports;
        this.probe = probe;
        this.onReturn = onReturn;
        this.vouchedNanos = loop.nanoTime();
        loop.schedule(STEP, this::step);
    }

    Freshness now() {
        inUse = true;
        if (isTrustedAt(loop.recentNanos())) {
            return Freshness.FRESH;
        }
        return witnesses().isEmpty() ? Freshness.CUT_OFF : Freshness.RETURNING;
    }

    private boolean isTrustedAt(long nanos) {
        return nanos - vouchedNanos < TRUSTED_FOR.toNanos();
    }

    private void vouchAt(long nanos) {
        vouchedNanos += Math.max(0, nanos - vouchedNanos);
    }

    private void step() {
        loop.schedule(STEP, this::step);
        if (!directory.hasCaughtUp()) {
            // It accepts no key yet, and will begin with its peers' settings.
            vouchAt(loop.nanoTime());
        }
        // What comes after a long silence may have lain in a socket all that time.
        directory.leaderHeardNanos().filter(this::isTrustedAt).ifPresent(this::vouchAt);
        if (inUse && !isTrustedAt(loop.nanoTime() + TRUSTED_FOR.toNanos() / 2)) {
            List<Integer> witnesses = witnesses();
            if (!witnesses.isEmpty()) {
                turn = (turn + 1) % witnesses.size();
                ask(witnesses.get(turn));
            }
        }
    }

    private List<Integer> witnesses() {
        return Stream.concat(stores.status().stream().flatMap(this::witnessesOf), probe.leaderElsewhere().stream())
                .distinct()
                .toList();
    }

    /** A node that thaws still believes that it leads, so a leader asks its followers, if it has any. */
    private Stream<Integer> witnessesOf(Stores.ReplicaStatus replica) {
        Stores.Leadership leader = replica.leadership();
        if (leader == null) {
            return Stream.empty();
        }
        List<Integer> voters = replica.members().getVotersList();
        return leader.node() == self && voters.size() > 1
                ? voters.stream().filter(voter -> voter != self)
                : Stream.of(leader.node());
    }

    private void ask(int node) {
        long askedNanos = loop.nanoTime();
        reports.ask(node, answer -> answer.ifPresent(report -> take(node, report, askedNanos)));
    }

    /** Nodes that are cut off together must not vouch for each other, so one of the two has to lead. */
    private void take(int node, NodeReport report, long askedNanos) {
        if (report.getSettingsNumber() > directory.clusterMap().settings().getNumber()) {
            directory.askForMap(node);
        } else if (report.getReplicasList().stream()
                .filter(NodeReport.Replica::hasLeader)
                .anyMatch(replica -> replica.getLeader() == node || replica.getLeader() == self)) {
            boolean returns = !isTrustedAt(loop.nanoTime());
            vouchAt(askedNanos);
            if (returns) {
                onReturn.run();
            }
        }
    }
}
