package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import larkspur.spi.v1.RecoverShard;
import larkspur.spi.v1.RecoveryReport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The operator who runs {@code larkspur recover} whenever a shard has closed, takes over from a twin when it is asked to, and then replays what recovery has parked. */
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
    private final Clients clients;

    private final SortedMap<Integer, Session> sessions = new TreeMap<>();
    private final List<RecoveryReport> reports = new ArrayList<>();
    private boolean attending = true;
    private boolean forgetsLostOrders;
    private boolean replays = true;
    private boolean confirmsSettings = true;
    /** The reasons whose dead letters it has yet to replay. Below cluster version 6, recovery gives the reason {@code delayed}. */
    private final SortedSet<String> toReplay = new TreeSet<>();

    private long replayAgainNanos;
    private boolean knowsAllRegions = true;
    private Set<Integer> leftClosed = Set.of();

    Recoveries(World world, Fleet fleet) {
        this.loop = world.simulation.loop();
        this.dice = world.dice();
        this.story = world.story;
        this.fleet = fleet;
        this.clients = world.clients;

        loop.schedule(ROUND, this::makeRound);
    }

    /** Closed shards stay closed, but a recovery that has begun goes on by itself. */
    void stayAway() {
        attending = false;
        sessions.clear();
        toReplay.clear();
    }

    /** From now on it recovers all shards but these. */
    void leaveClosed(Set<Integer> shards) {
        leftClosed = shards;
    }

    /** From now on it turns down the replay that the command offers. */
    void leaveParked() {
        replays = false;
    }

    /** From now on it leaves it to the script to set what recovery finds outdated. */
    void leaveSettings() {
        confirmsSettings = false;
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

    /** Whether it gives {@code --all-regions-listed} when it is asked to, as it does at first. */
    void setKnowsAllRegions(boolean knows) {
        knowsAllRegions = knows;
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
        return !sessions.isEmpty()
                || !toReplay.isEmpty()
                || !fleet.closures().closedShards().isEmpty();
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
        if (sessions.isEmpty() && !toReplay.isEmpty() && replayAgainNanos <= loop.nanoTime()) {
            replay(toReplay.getFirst());
        }
    }

    /** Like the command, it starts no job that would match nothing. */
    private void replay(String reason) {
        replayAgainNanos = loop.nanoTime() + PATIENCE.toNanos();
        String filter = "{\"reason\":\"" + reason + "\"}";
        clients.operate("POST", "/v1/replays?dry_run=true", filter, preview -> {
            if (preview == null || preview.get("matched").asLong() == 0) {
                hearOfReplay(reason, preview);
            } else {
                clients.operate("POST", "/v1/replays", filter, job -> hearOfReplay(reason, job));
            }
        });
    }

    private void hearOfReplay(String reason, @Nullable JsonNode answer) {
        replayAgainNanos = 0;
        if (answer != null) {
            story.count(
                    "letters replayed after a recovery", answer.get("matched").asLong());
            toReplay.remove(reason);
        }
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

    /** It sets each one that the reason names to the value that it has now. A script that has changed a secret must set that itself. */
    private void confirmSettings(String reason) {
        List<String> names = List.of(
                reason.substring(reason.lastIndexOf(": ") + 2).replace('-', '_').split(", ", -1));
        clients.operate("GET", "/v1/settings", "", settings -> {
            if (settings != null && confirmsSettings) {
                clients.operate(
                        "PATCH",
                        "/v1/settings",
                        settings.asObject().retain(names).toString(),
                        _ -> {});
            }
        });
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
            case OPEN -> {
                if (sessions.remove(shard, session) && replays && report.getTimeline() > 0) {
                    toReplay.addAll(List.of("restored", "delayed"));
                }
            }
            case CLOSED -> session.next.setStart(true);
            case NEEDS_TAKE_OVER -> {
                story.count("recoveries that took over", 1);
                session.next.setStart(true).setTakeOver(true);
            }
            case NEEDS_ACCEPT_LOSS -> {
                story.count("recoveries that met an unexpected loss", 1);
                session.next.setStart(true).setAcceptLoss(true);
            }
            case NEEDS_SETTINGS -> {
                story.count("recoveries that met outdated settings", 1);
                session.next.setStart(true);
                confirmSettings(report.getReason());
            }
            case NEEDS_FORGET_LOST_ORDERS -> {
                if (report.getNeedsAllRegionsListed()) {
                    session.next.setStart(knowsAllRegions).setAllRegionsListed(knowsAllRegions);
                } else {
                    session.next.setStart(forgetsLostOrders).setForgetLostOrders(forgetsLostOrders);
                }
            }
            default -> session.next.setStart(false);
        }
    }
}
