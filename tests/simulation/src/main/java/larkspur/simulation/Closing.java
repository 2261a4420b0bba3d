package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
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
        List<Exchange> history = closing.lastAnswers();
        failures.addAll(new Verdict(world, closing.replaysOfEverything).on(history, closing.audit()));
    }

    private void settle() {
        world.shoppers.stopPlacing();
        world.recoveries.attend();
        world.providers.answerAtOnce();
        if (!comeToRest()) {
            return;
        }
        world.simulation.runFor(AFTERMATH);
        comeToRest();
        if (world.restartsAtRest) {
            cutPowerAtRest();
        }
        if (!letters().isEmpty()) {
            world.story.tell("everything that is parked is replayed");
            world.story.count("runs that ended with a replay", 1);
            replaysOfEverything.add(world.story.micros());
            runJob("/v1/replays");
            comeToRest();
            endWhatCannotBePaid();
        }
        failures.addAll(world.fleet.leaders().leftIn(Leaders.UNFINISHED));
        world.splits.judge().ifPresent(failures::add);
    }

    /** With no call under way, a power cut must cost no look-up and move no stuck order. {@link Closures} sees to it that no shard closes. */
    private void cutPowerAtRest() {
        world.story.tell("all nodes lose power, with nothing under way");
        List<Letter> before = letters();
        world.story.count("power cuts with orders stuck", before.isEmpty() ? 0 : 1);
        long cutMicros = world.story.micros();
        world.fleet.inService().forEach(world.fleet.cluster()::losePower);
        world.fleet.inService().forEach(world.fleet::startIfDead);
        comeToRest();
        List<Letter> after = letters();
        if (!after.equals(before)) {
            failures.add("A power cut changed the dead letters from " + before + " to " + after);
        }
        long calls = world.providers.calls().stream()
                .filter(call -> call.getReceivedMicros() > cutMicros)
                .count();
        if (calls > 0) {
            failures.add("A power cut with no call in doubt cost " + calls + " calls or look-ups");
        }
    }

    /** No replay can renew the hold of an order that a recovery brought back without its token, or whose card needs its shopper. */
    private void endWhatCannotBePaid() {
        for (Letter letter : letters()) {
            SeenOrder order = world.insist(
                    "a read",
                    then -> world.clients.shop(
                            Clients.reading(letter.order),
                            answer -> then.accept(answer.getOrdersCount() > 0 ? answer.getOrders(0) : null)));
            boolean lostItsCard = letter.lacksAToken() && Operators.mayHaveLostItsCard(world, order);
            if ((Recollection.hasNoBasket(order) || needsItsShopper(order) || lostItsCard)
                    && order.getCharge().equals("failed")) {
                world.story.count("orders that no replay could pay for", 1);
                world.<Exchange>insist(
                        "a dismissal",
                        then -> world.clients.intervene(
                                "dismiss",
                                order,
                                order.getId(),
                                answer -> then.accept(answer.getHttpStatus() == 202 ? answer : null)));
                comeToRest();
            } else if (lostItsCard) {
                world.story.count("orders whose new card a restore had lost", 1);
                world.<Exchange>insist(
                        "a cancellation",
                        then -> world.clients.intervene(
                                "cancel", order, answer -> then.accept(answer.getHttpStatus() == 202 ? answer : null)));
                comeToRest();
            }
        }
    }

    /** The card whose hold has expired asks for a challenge, and so was declined without its shopper. */
    private boolean needsItsShopper(SeenOrder order) {
        List<Call> latestFirst = world.providers.calls().reversed().stream()
                .filter(call -> call.getOrder().equals(order.getId())
                        && call.getOperation().equals("authorize"))
                .toList();
        if (latestFirst.isEmpty()) {
            return false;
        }
        Call renewal = latestFirst.getFirst();
        return renewal.getResult().equals("declined")
                && renewal.getPaymentToken().startsWith("tok_challenge")
                && latestFirst.stream()
                        .filter(call -> call.getExecuted() && !call.getResult().equals("declined"))
                        .limit(1)
                        .anyMatch(hold -> hold.getPaymentToken().equals(renewal.getPaymentToken())
                                && hold.getExpiresMicros() <= renewal.getReceivedMicros());
    }

    private record Letter(SeenOrder order, String service, String reason, String error) {
        boolean lacksAToken() {
            return error.contains("no payment token was kept") || error.startsWith(Operators.NO_CARD);
        }
    }

    private List<Letter> letters() {
        JsonNode letters = world.<JsonNode>insist(
                        Operators.DEAD_LETTERS,
                        then -> world.clients.operate(
                                "GET",
                                Operators.DEAD_LETTERS,
                                "",
                                page -> then.accept(
                                        page != null
                                                        && page.get("unanswered_shards")
                                                                .isEmpty()
                                                ? page
                                                : null)))
                .get("dead_letters");
        letters.forEach(letter -> Operators.requireExplained(letter, world));
        return letters.valueStream()
                .map(letter -> new Letter(
                        Operators.orderOf(letter),
                        letter.get("service").asString(),
                        letter.get("reason").asString(),
                        letter.get("error").asString()))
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
        unrest.addAll(world.fleet.leaders().withoutFences());
        if (world.recoveries.isBusy()) {
            unrest.add("a recovery has not ended");
        }
        if (world.fleet.awaitsCopyOfAFile()) {
            unrest.add("a damaged file has not been mended");
        }
        if (world.backups.areFilesAbsent()) {
            unrest.add("sealed files are not back");
        }
        unrest.addAll(world.caretaker.unfinished());
        unrest.addAll(Layout.flaws(world.plan, world.fleet));
        if (world.wire.isTravelling()) {
            unrest.add("a request is still on its way");
        }
        return unrest;
    }

    private List<Exchange> lastAnswers() {
        world.shoppers.stopLooking();
        if (world.objectStores.isInUse()) {
            world.simulation.runFor(ARCHIVING);
        }

        return List.copyOf(world.clients.history());
    }

    private List<Exchange> audit() {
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
        failures.addAll(new Searches(world).judge(audit));
        return audit;
    }

    /** The counts that admit orders are kept apart from the orders, and so could drift. */
    private void checkBacklog(long orders) {
        JsonNode backlog = backlog(world);
        if (backlog.get("accepted").asLong() != orders
                || Stream.of("moving", "stuck", "waiting", "finishing", "dead_letters")
                        .anyMatch(count -> backlog.get(count).asLong() != 0)) {
            failures.add("With " + orders + " orders listed, the backlog reads " + backlog);
        } else {
            failures.addAll(world.fleet.leaders().withOpenCounts());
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
