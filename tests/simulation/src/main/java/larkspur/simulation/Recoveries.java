package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import larkspur.spi.v1.RecoverShard;
import larkspur.spi.v1.RecoveryReport;

/** The operator who runs {@code larkspur recover} whenever a shard has closed, and takes over from a twin when it is asked to. */
final class Recoveries {
    private static final Duration ROUND = Duration.ofMillis(200);
    /** Longer than a node holds a request, unless it has stopped. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /** One shard's recovery, from the operator's first request to the report that it is open. */
    private static final class Session {
        final RecoverShard.Builder next = RecoverShard.newBuilder().setStart(true);
        long askAgainNanos;
    }

    private final Loop loop;
    private final Dice dice;
    private final Story story;
    private final Fleet fleet;

    private final SortedMap<Integer, Session> sessions = new TreeMap<>();
    private final List<RecoveryReport> reports = new ArrayList<>();
    private boolean attending = true;
    private boolean forgetsLostOrders;
    private Set<Integer> leftClosed = Set.of();

    Recoveries(World world, Fleet fleet) {
        this.loop = world.simulation.loop();
        this.dice = world.dice();
        this.story = world.story;
        this.fleet = fleet;

        loop.schedule(ROUND, this::makeRound);
    }

    /** Closed shards stay closed, but a recovery that has begun goes on by itself. */
    void stayAway() {
        attending = false;
        sessions.clear();
    }

    /** From now on it recovers all shards but these. */
    void leaveClosed(Set<Integer> shards) {
        leftClosed = shards;
    }

    void attend() {
        attending = true;
    }

    /** Runs the command once, although no shard may be closed. That is how a lost fence is found. */
    void recoverAll() {
        IntStream.range(0, fleet.leaders().shards())
                .forEach(shard ->
                        sessions.computeIfAbsent(shard, _ -> new Session()).next.setStart(true));
    }

    /** From now on it gives {@code --forget-lost-orders} when it is asked to. */
    void forgetLostOrders() {
        forgetsLostOrders = true;
    }

    /** From now on it runs the command every few seconds while a shard waits for a provider, as the alarm of a lost fence asks. */
    void followAlarms() {
        loop.schedule(PATIENCE, () -> {
            if (attending && sessions.isEmpty() && fleet.leaders().waitsForAProvider()) {
                recoverAll();
            }
            followAlarms();
        });
    }

    boolean isBusy() {
        return !sessions.isEmpty() || !fleet.closures().closedShards().isEmpty();
    }

    /** Every answer so far, earliest first. */
    List<RecoveryReport> reports() {
        return reports;
    }

    private void makeRound() {
        loop.schedule(ROUND, this::makeRound);
        if (!attending) {
            return;
        }
        fleet.closures().closedShards().forEach(shard -> sessions.computeIfAbsent(shard, _ -> new Session()));
        sessions.keySet().removeAll(leftClosed);
        sessions.forEach((shard, session) -> {
            if (session.askAgainNanos <= loop.nanoTime()) {
                ask(shard, session, dice.pick(fleet.inService()));
            }
        });
    }

    private void ask(int shard, Session session, int node) {
        if (!fleet.isAlive(node)) {
            return;
        }
        session.askAgainNanos = loop.nanoTime() + PATIENCE.toNanos();
        Request request = Request.newBuilder().setRecover(session.next).build();
        fleet.cluster()
                .process(node)
                .loop()
                .execute(() -> fleet.node(node)
                        .requests()
                        .ask(
                                shard,
                                request,
                                Duration.ZERO,
                                reply -> hear(shard, session, reply.getRecovery()),
                                _ -> session.askAgainNanos = 0));
    }

    private void hear(int shard, Session session, RecoveryReport report) {
        if (reports.isEmpty() || !reports.getLast().equals(report)) {
            reports.add(report);
            story.tell(
                    story.micros(),
                    () -> "recover reports on shard %d: %s %s".formatted(shard, report.getPhase(), report.getReason()));
        }
        session.askAgainNanos = 0;
        switch (report.getPhase()) {
            case OPEN -> sessions.remove(shard, session);
            case CLOSED -> session.next.setStart(true);
            case NEEDS_TAKE_OVER -> {
                story.count("recoveries that took over", 1);
                session.next.setStart(true).setTakeOver(true);
            }
            case NEEDS_FORGET_LOST_ORDERS ->
                session.next.setStart(forgetsLostOrders).setForgetLostOrders(forgetsLostOrders);
            default -> session.next.setStart(false);
        }
    }
}
