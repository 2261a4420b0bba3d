package larkspur.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.simulators.v1.Call;
import larkspur.testkit.SimulatedCluster;
import tools.jackson.databind.JsonNode;

/** Three nodes and three shards as an operator meets them, with a steady stream of orders that each have a new customer. */
final class Shop {
    static final int ORDERS_A_SECOND = 200;
    static final int BACKLOG_LIMIT = 3001;

    private static final Duration RETRY_BUDGET = Duration.ofSeconds(5);
    private static final int CUSTOMERS = 12_000;
    private static final int PATIENCE_SECONDS = 60;

    final World world;
    private final List<String> customers;
    /** The first customer is the poisoned one. */
    private int lastCustomer;

    Shop(World world) {
        this.world = world;
        this.customers = world.shoppers.customers();
    }

    /** Plays the script, and then has every promise judged. */
    static void run(Consumer<Shop> script) {
        run(3, Map.of(), script);
    }

    static void run(int nodes, Map<String, List<Integer>> serviceNodes, Consumer<Shop> script) {
        run(nodes, serviceNodes, Plant.NONE, script);
    }

    static void run(int nodes, Map<String, List<Integer>> serviceNodes, Plant plant, Consumer<Shop> script) {
        Plan plan = Plan.scripted(
                        Collections.nCopies(nodes, ""),
                        3,
                        BACKLOG_LIMIT,
                        RETRY_BUDGET,
                        Duration.ofSeconds(1),
                        SimulatedCluster.SMALL,
                        CUSTOMERS)
                .with(serviceNodes, List.of());
        run(plan, plant, script);
    }

    static void run(Plan plan, Plant plant, Consumer<Shop> script) {
        run(1, plan, plant, script);
    }

    static void run(long seed, Plan plan, Plant plant, Consumer<Shop> script) {
        SeedsTest.assertPassed(Run.of(seed, plan, plant, world -> {
            Shop shop = new Shop(world);
            shop.awaitNodes();
            script.accept(shop);
        }));
    }

    /** Returns what the script found, once every promise has been judged. */
    static <T> T outcome(Plan plan, Plant plant, Function<Shop, T> script) {
        return outcome(1, plan, plant, script);
    }

    static <T> T outcome(long seed, Plan plan, Plant plant, Function<Shop, T> script) {
        List<T> outcome = new ArrayList<>();
        run(seed, plan, plant, shop -> outcome.add(script.apply(shop)));
        return outcome.getFirst();
    }

    /** Three nodes and one shard, for a script with few orders. The closing audit lists each of the customers. */
    static Plan small(Duration retryBudget, Duration callTimeout, int customers) {
        return Plan.scripted(
                List.of("", "", ""), 1, 1_000_000, retryBudget, callTimeout, SimulatedCluster.SMALL, customers);
    }

    /** The same on six nodes, with intake on the first three and each step in a group of its own on the others. */
    static Plan apart(Duration retryBudget) {
        return apart(retryBudget, 2);
    }

    static Plan apart(Duration retryBudget, int customers) {
        List<Integer> steps = List.of(3, 4, 5);
        return Plan.scripted(
                        Collections.nCopies(6, ""),
                        1,
                        1000,
                        retryBudget,
                        Duration.ofSeconds(1),
                        SimulatedCluster.SMALL,
                        customers)
                .with(
                        Map.of("intake", List.of(0, 1, 2), "payment", steps, "stock", steps, "shipping", steps),
                        List.of());
    }

    /** Long enough for each shard to go back to its first node, too. */
    void awaitNodes() {
        world.simulation.runUntil(
                () -> world.plan.founders().stream().allMatch(world.fleet::isReady),
                Duration.ofSeconds(PATIENCE_SECONDS));
        idle(5);
    }

    void awaitRecovery() {
        awaitNodes();
        world.awaitRecovery();
    }

    /** Restores all nodes from the copy while the providers are healthy, and recovers them. */
    void restore(Backups.Copy copy) {
        world.backups.restore(copy, this::heal);
        awaitRecovery();
    }

    /** All nodes lose power. The task runs once their last calls are over, and then they start again. */
    void cutPower(Runnable whileDown) {
        world.story.tell("all nodes lose power");
        world.fleet.inService().forEach(world.fleet.cluster()::losePower);
        world.simulation.runFor(Backups.UNTIL_ALL_IS_QUIET);
        whileDown.run();
        world.fleet.inService().forEach(world.fleet::startIfDead);
        awaitNodes();
    }

    /** The provider goes down, and all nodes lose power once they have noticed that. Only that provider fails when they start again. */
    void cutPowerInAnOutageOf(Provider down) {
        cutPowerInAnOutageOf(down, () -> takeDown(down));
    }

    /** The same, with a task that sets the faults for the new start. */
    void cutPowerInAnOutageOf(Provider down, Runnable whileDown) {
        world.providers.put(down, "faults", "[{'fault':'refuse'}]");
        idle(2);
        cutPower(whileDown);
    }

    /** A rolling restart onto a build whose payment handler throws on one customer's orders, or onto a fixed one. */
    void deploy(boolean poisoned) {
        for (int node : world.plan.founders()) {
            world.fleet.deploy(node, poisoned);
            awaitNodes();
        }
    }

    void idle(int seconds) {
        world.simulation.runFor(Duration.ofSeconds(seconds));
    }

    /** Returns the requests, with the answers that have come by the end. */
    List<Exchange> sell(int seconds) {
        return sell(Duration.ofSeconds(seconds));
    }

    List<Exchange> sell(Duration time) {
        List<Exchange> history = world.clients.history();
        int first = history.size();
        for (int order = 0; order < time.toMillis() * ORDERS_A_SECOND / 1000; order++) {
            world.clients.shop(world.shoppers.newOrder(customers.get(++lastCustomer)), _ -> {});
            world.simulation.runFor(Duration.ofSeconds(1).dividedBy(ORDERS_A_SECOND));
        }
        return history.subList(first, history.size()).stream()
                .filter(placing -> placing.getHttpStatus() != 0)
                .toList();
    }

    /** Sends a shopper's request until it is decided. */
    Exchange ask(Exchange.Builder request) {
        return world.insist(
                "a shopper",
                then -> world.clients.shop(
                        request, answer -> then.accept(answer.getOrdersCount() > 0 ? answer : null)));
    }

    /** Reads the orders that these requests made. */
    List<SeenOrder> read(List<Exchange> placings) {
        return placings.stream()
                .flatMap(placing -> placing.getOrdersList().stream())
                .map(order -> ask(Clients.reading(order)).getOrders(0))
                .toList();
    }

    SeenOrder read(SeenOrder order) {
        return ask(Clients.reading(order)).getOrders(0);
    }

    /** The first answer to a read, which may be a 503. */
    Exchange readOnce(SeenOrder order) {
        return askOnce(Clients.reading(order));
    }

    Exchange askOnce(Exchange.Builder request) {
        return world.insist(
                "a shopper",
                then -> world.clients.shop(
                        request, answer -> then.accept(answer.getHttpStatus() == 0 ? null : answer)));
    }

    /** Places these many orders, one after another. */
    List<Exchange> place(int orders) {
        return Stream.generate(() -> ask(world.shoppers.newOrder(customers.get(++lastCustomer))))
                .limit(orders)
                .toList();
    }

    /** Places one order under these faults, and gives it a second to meet them. */
    SeenOrder placeHeldUpBy(String... rules) {
        fail(rules);
        SeenOrder order = place(1).getFirst().getOrders(0);
        idle(1);
        return order;
    }

    /** Sends the same order under the same key. */
    Exchange repeat(Exchange placing) {
        return ask(Exchange.newBuilder().setCustomer(placing.getCustomer()).setPlace(placing.getPlace()));
    }

    /** Asks for a refund until that is decided. An amount of 0 is all that is left. */
    Exchange refund(SeenOrder order, String key, long amount) {
        return decide(Clients.refunding(order, key, amount));
    }

    /** Sends a request until it is accepted or refused. */
    Exchange decide(Exchange.Builder request) {
        return world.insist(
                "a request",
                then -> world.clients.shop(
                        request,
                        answer -> then.accept(
                                answer.getHttpStatus() == 0 || answer.getHttpStatus() == 503 ? null : answer)));
    }

    /** Replays or cancels an order, and returns the first answer. */
    Exchange intervene(String verb, SeenOrder order) {
        return intervene(verb, order, "action-" + world.clients.history().size());
    }

    Exchange intervene(String verb, SeenOrder order, String key) {
        return world.insist(
                verb,
                then -> world.clients.intervene(
                        verb, order, key, answer -> then.accept(answer.getHttpStatus() == 0 ? null : answer)));
    }

    /** Replaces both providers' faults. A rule is a fault and an operation, as in "refuse book". */
    void fail(String... rules) {
        for (Provider provider : Provider.values()) {
            world.providers.put(
                    provider,
                    "faults",
                    Stream.of(rules)
                            .map(rule -> rule.split(" ", -1))
                            .filter(words -> Providers.operationsOf(provider).contains(words[1]))
                            .map(words -> "{'fault':'%s','operation':'%s'}".formatted(words[0], words[1]))
                            .collect(Collectors.joining(",", "[", "]")));
        }
    }

    /** These providers refuse everything, and any other is healthy. */
    void takeDown(Provider... down) {
        for (Provider provider : Provider.values()) {
            world.providers.put(provider, "faults", List.of(down).contains(provider) ? "[{'fault':'refuse'}]" : "[]");
        }
    }

    void heal() {
        fail();
    }

    /** The operations that moved money or goods, for all orders, in the order of execution. */
    List<String> executed() {
        return world.providers.calls().stream()
                .filter(Call::getExecuted)
                .sorted(Comparator.comparingLong(Call::getExecutedMicros))
                .map(Call::getOperation)
                .toList();
    }

    JsonNode get(String target) {
        return world.insist(target, then -> world.clients.operate("GET", target, "", then));
    }

    JsonNode post(String target, String json) {
        return world.insist(target, then -> world.clients.operate("POST", target, json, then));
    }

    long backlog(String count) {
        return await(
                        "/v1/cluster",
                        status -> status.at("/backlog/unanswered_shards").isEmpty())
                .get("backlog")
                .get(count)
                .asLong();
    }

    /** Until nothing moves by itself. */
    void askForShards(int count) {
        post("/v1/shards/split", "{\"to\":" + count + "}");
    }

    /** Returns once every node knows of so many. */
    void splitTo(int count) {
        askForShards(count);
        awaitShards(count);
    }

    void awaitShards(int count) {
        world.simulation.runUntil(
                () -> world.fleet.inService().stream()
                        .allMatch(node -> world.fleet.map(node).shardMap().count() == count),
                Duration.ofSeconds(PATIENCE_SECONDS));
    }

    void awaitRest() {
        await(
                "/v1/cluster",
                status -> status.at("/backlog/unanswered_shards").isEmpty()
                        && status.at("/backlog/moving").asLong()
                                        + status.at("/backlog/finishing").asLong()
                                == 0);
    }

    JsonNode await(String target, Predicate<JsonNode> condition) {
        JsonNode answer = get(target);
        for (int polls = 0; !condition.test(answer); polls++) {
            if (polls > 10 * PATIENCE_SECONDS) {
                throw new AssertionError(target + " still answers " + answer);
            }
            world.simulation.runFor(Duration.ofMillis(100));
            answer = get(target);
        }
        return answer;
    }
}
