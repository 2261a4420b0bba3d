package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.simulators.v1.Call;
import larkspur.verify.checks.Terms;
import larkspur.verify.evidence.OrderEvidence;
import tools.jackson.databind.JsonNode;

/** After the faults: lets the cluster come to rest, replays what is parked once, and has every promise judged. */
final class Closing {
    /** Over twice the longest back-off. */
    private static final Duration SETTLING_TIME = Duration.ofMinutes(3);

    private static final Duration POLL = Duration.ofMillis(250);

    /** For this long after a caller has given up, a faulty provider may still execute its call or reset its connection. */
    private static final Duration AFTERMATH = Duration.ofSeconds(4);

    /** After this the audit finds most orders in the archive. */
    private static final Duration ARCHIVING = Duration.ofSeconds(8);

    private final World world;
    private final List<String> failures;
    private final List<Long> replaysOfEverything = new ArrayList<>();

    private Closing(World world, List<String> failures) {
        this.failures = failures;
        this.world = world;
    }

    /** Adds what is broken to the list, in words. */
    static void run(World world, List<String> failures) {
        Closing closing = new Closing(world, failures);
        closing.settle();
        closing.judge();
    }

    private void settle() {
        world.shoppers.stopPlacing();
        world.providers.answerAtOnce();
        if (!comeToRest()) {
            return;
        }
        world.simulation.runFor(AFTERMATH);
        comeToRest();
        List<String> unfinished = world.fleet.leaders().leftIn(Leaders.UNFINISHED);
        JsonNode letters = operate("GET", Operators.DEAD_LETTERS, "").get("dead_letters");
        letters.forEach(letter -> Operators.requireExplained(letter, world.backups));
        if (!letters.isEmpty()) {
            if (world.restartsAtRest) {
                restartAtRest();
            }
            world.story.tell("everything that is parked is replayed");
            world.story.count("runs that ended with a replay", 1);
            replaysOfEverything.add(world.story.micros());
            runJob("/v1/replays");
            comeToRest();
            unfinished = world.fleet.leaders().leftIn(Leaders.UNFINISHED);
        }
        failures.addAll(unfinished);
        if (!world.fleet.leaders().doKeysMatchOrders(world.vaults.isInUse())) {
            failures.add("The keys that never expire are not those of the orders on the nodes");
        }
    }

    /** A restart gives nobody leave to move a stuck order, whatever it is stuck in. */
    private void restartAtRest() {
        world.story.tell("all nodes restart, with nothing under way");
        world.story.count("restarts with orders stuck", 1);
        List<Letter> before = letters();
        world.fleet.restartAll();
        world.simulation.runUntil(() -> world.fleet.inService().stream().allMatch(world.fleet::isReady), SETTLING_TIME);
        world.simulation.runFor(AFTERMATH);
        comeToRest();
        List<Letter> after = letters();
        List<Letter> due = before.stream()
                .filter(letter -> after.contains(letter) || !isForNewsOfACapture(letter))
                .toList();
        if (!after.equals(due)) {
            failures.add("A restart changed the dead letters from " + before + " to " + after);
        }
    }

    /** The look-up brings that news too, so such a letter may go. */
    private boolean isForNewsOfACapture(Letter letter) {
        return letter.service().equals("intake")
                && world.providers.calls().stream()
                        .anyMatch(call -> call.getOrder().equals(letter.order())
                                && call.getResult().equals("captured"));
    }

    private record Letter(String order, String service, String reason) {}

    private List<Letter> letters() {
        return operate("GET", Operators.DEAD_LETTERS, "")
                .get("dead_letters")
                .valueStream()
                .map(letter -> new Letter(
                        letter.get("order").asString(),
                        letter.get("service").asString(),
                        letter.get("reason").asString()))
                .toList();
    }

    /** A job leaves no trace between its steps, so only its own word tells that it is over. */
    private void runJob(String jobs) {
        String id = operate("POST", jobs, "{}").get("id").asString();
        for (long polls = SETTLING_TIME.dividedBy(POLL); polls > 0; polls--) {
            world.simulation.runFor(POLL);
            JsonNode job = operate("GET", jobs + "/" + id, "");
            if (job.get("state").asString().equals("finished")) {
                world.story.tell("the job ends as " + job);
                return;
            }
        }
        failures.add("The job in " + jobs + " never finished");
    }

    /** Twice in a row, since a forwarded request or a gate's verdict may be about to leave its first trace. */
    private boolean comeToRest() {
        boolean wasAtRest = false;
        for (long polls = SETTLING_TIME.dividedBy(POLL); polls > 0; polls--) {
            world.simulation.runFor(POLL);
            boolean atRest = unrest().isEmpty();
            if (atRest && wasAtRest) {
                return true;
            }
            wasAtRest = atRest;
        }
        failures.add("Not at rest after " + SETTLING_TIME.toSeconds() + " s: " + unrest());
        return false;
    }

    private List<String> unrest() {
        List<String> unrest = world.fleet.leaders().leftIn(Leaders.UNDER_WAY);
        unrest.addAll(world.fleet.leaders().stillLookingUp());
        unrest.addAll(world.caretaker.unfinished());
        unrest.addAll(Layout.flaws(world.plan, world.fleet));
        if (world.wire.isTravelling()) {
            unrest.add("a request is still on its way");
        }
        return unrest;
    }

    private void judge() {
        world.shoppers.stopLooking();
        if (world.vaults.isInUse()) {
            world.simulation.runFor(ARCHIVING);
        }

        List<Exchange> history = world.backups.remembered(world.clients.history());
        List<Exchange> audit = new ArrayList<>();
        for (String customer : world.shoppers.customers()) {
            audit.addAll(world.<List<Exchange>>insist(
                    "a list",
                    then -> world.shoppers.walk(customer, 100, pages -> {
                        Exchange last = pages.getLast();
                        if (last.getProblem().equals("overloaded") && pages.size() > 1) {
                            // A long list that is read again at once passes its customer's limit on reads.
                            world.simulation.loop().schedule(Duration.ofSeconds(1), () -> then.accept(null));
                        } else {
                            then.accept(last.getHttpStatus() == 200 ? pages : null);
                        }
                    })));
        }
        checkBacklog(audit.stream().mapToLong(Exchange::getOrdersCount).sum());
        long pending = Crowding.peak(history);
        if (pending > world.plan.backlogLimit()) {
            failures.add("P9: " + pending + " orders were pending at once, past the backlog limit");
        }
        List<Call> calls = world.backups.ofRememberedOrders(
                world.providers.calls(),
                Stream.concat(history.stream(), audit.stream()).toList());
        failures.addAll(new AcrossRestores(world.backups, world.providers.calls(), world.story)
                .judge(Stream.concat(world.clients.history().stream(), audit.stream())
                        .toList()));
        Evidence evidence = new Evidence(history, audit, calls);
        List<Exchange> replays = Stream.concat(
                        world.clients.acceptedReplays().stream(), world.backups.jobsInCopies().stream())
                .toList();
        BiPredicate<OrderEvidence, String> excuses = excuses(world.backups, replays);
        long share = world.fleet.backlogLimit() / world.plan.shards();
        for (Backups.Cut cut : world.backups.cuts()) {
            failures.addAll(cut.of(world.clients.history(), world.providers.calls())
                    .judgeUnfinished(terms(share), excuses(cut.earlier(), replays), world.story));
        }
        List<Exchange> withinReach =
                history.stream().filter(exchange -> !isExcused(exchange)).toList();
        if (withinReach.size() == history.size()) {
            failures.addAll(evidence.judge(terms(share), excuses, world.story));
        } else {
            failures.addAll(evidence.judge(terms(Math.ceilDiv(share, 20)), excuses, world.story));
            failures.addAll(new Evidence(withinReach, audit, evidence.calls()).earlyRefusals(terms(share)));
        }
    }

    private BiPredicate<OrderEvidence, String> excuses(Backups backups, List<Exchange> replays) {
        Leaders leaders = world.fleet.leaders();
        Excuses forgottenReplays = new Excuses(backups, replays, leaders.takenLetters());
        return (order, finding) -> forgottenReplays.covers(order, finding)
                || (finding.endsWith("but no node has started since it was placed")
                        && leaders.writtenDuringRestarts().contains(order.id()));
    }

    /** A refusal shows that the cluster holds a shard's share at least, unless what that shard has lent is out of its reach. */
    private boolean isExcused(Exchange exchange) {
        return world.plan.shards() > 1
                && exchange.getProblem().equals("backlog_full")
                && world.fleet.leaders().wasAShardLeaderless(exchange.getAnsweredMicros());
    }

    private Terms terms(long leastBacklog) {
        return new Terms(
                Duration.ZERO,
                false,
                world.plan.retryBudget(),
                null,
                new Terms.BacklogLimit(leastBacklog, 0),
                world.fleet.lastStartMicros(),
                replaysOfEverything,
                List.of(world.providers.stock()));
    }

    /** The counts that admit orders are kept apart from the orders, and so could drift. */
    private void checkBacklog(long orders) {
        JsonNode backlog = backlog(world);
        if (backlog.get("accepted").asLong() != orders
                || Stream.of("moving", "stuck", "finishing", "dead_letters")
                        .anyMatch(count -> backlog.get(count).asLong() != 0)) {
            failures.add("With " + orders + " orders listed, the backlog reads " + backlog);
        }
    }

    /** The cluster's counts, once every shard answers. */
    static JsonNode backlog(World world) {
        return world.<JsonNode>insist(
                "its status",
                then -> world.clients.operate(
                        "GET",
                        "/v1/cluster",
                        "",
                        status -> then.accept(
                                status != null
                                                && status.at("/backlog/unanswered_shards")
                                                        .isEmpty()
                                        ? status.get("backlog")
                                        : null)));
    }

    private JsonNode operate(String method, String target, String json) {
        return world.insist(target, then -> world.clients.operate(method, target, json, then));
    }
}
