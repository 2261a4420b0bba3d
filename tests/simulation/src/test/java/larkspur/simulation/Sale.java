package larkspur.simulation;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.directory.FounderAgreement;
import larkspur.load.Load;
import larkspur.load.history.Micros;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.replication.Limits;
import larkspur.simulators.Provider;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A steady sale under a built-in workload's timeline, at a lower rate. Times are in seconds from its start. */
final class Sale {
    private static final Set<String> FORWARD = Set.of("authorize", "reserve", "book");
    private static final int CUSTOMERS = 2000;
    private static final int BURSTS_A_SECOND = 20;

    /** A line of a ledger. One that was never answered was held for no time. */
    record Call(String order, String operation, String result, String token, double at, double held) {}

    /** @param overhead from accepted to final, less the time that providers held its forward calls */
    record Order(String token, double acceptedAt, double finalAt, double overhead) {}

    final World world;
    private final Dice dice;
    private final int rate;
    private final long startMicros;
    private final List<String> customers;

    private Sale(World world, int rate) {
        this.world = world;
        this.dice = world.dice();
        this.rate = rate;
        this.startMicros = world.story.micros();
        this.customers = world.shoppers.customers();
    }

    /** Runs the script on three nodes with the default limits, and then has every promise judged. */
    static void run(int shards, int rate, Consumer<Sale> script) {
        run(1, shards, rate, script);
    }

    static void run(long seed, int shards, int rate, Consumer<Sale> script) {
        Plan plan = Plan.scripted(
                List.of("", "", ""),
                shards,
                5_000_000,
                Duration.ofMinutes(15),
                Duration.ofSeconds(10),
                Limits.PRODUCTION,
                CUSTOMERS);
        SeedsTest.assertPassed(Run.of(seed, plan, Plant.NONE, world -> {
            world.simulation.runUntil(
                    () -> world.fleet.leaders().leftIn(Leaders.UNDER_WAY).isEmpty()
                            && plan.founders().stream()
                                    .allMatch(node -> world.fleet.isReady(node)
                                            && FounderAgreement.isReached(world.fleet.map(node))),
                    Duration.ofMinutes(1));
            script.accept(new Sale(world, rate));
        }));
    }

    void useUsualLatencies() {
        for (Provider provider : Provider.values()) {
            world.providers.put(
                    provider, "settings", "{'latency_ms':" + workload("flash").get("latency_ms") + "}");
        }
    }

    /** Plays the timeline as for a run of this length. A capacity is scaled with the rate. */
    void follow(String name, int seconds) {
        useUsualLatencies();
        JsonNode workload = workload(name);
        for (JsonNode step : workload.get("timeline")) {
            if (step.get("settings") instanceof ObjectNode settings) {
                settings.put(
                        "capacity",
                        settings.get("capacity").asDouble()
                                * rate
                                / workload.get("rate").asDouble());
            }
            Provider provider = Provider.valueOf(step.get("provider").asString().toUpperCase(Locale.ROOT));
            String control = step.has("faults") ? "faults" : "settings";
            long percent = Long.parseLong(step.get("at").asString().replace("%", ""));
            world.simulation
                    .loop()
                    .schedule(
                            Duration.ofMillis(10 * percent * seconds),
                            () -> world.providers.put(
                                    provider, control, step.get(control).toString()));
        }
    }

    /** Orders come in small bursts, which share their ticks. The rate must be a multiple of their number. */
    void sellUntil(int second) {
        while (since(world.story.micros()) < second) {
            for (int i = 0; i < rate / BURSTS_A_SECOND; i++) {
                placeOrder();
            }
            world.simulation.runFor(Duration.ofSeconds(1).dividedBy(BURSTS_A_SECOND));
        }
    }

    void idle(int seconds) {
        world.simulation.runFor(Duration.ofSeconds(seconds));
    }

    /** The requests to place an order whose shoppers waited for the answer. */
    List<Exchange> placings() {
        return world.clients.history().stream()
                .filter(exchange -> exchange.hasPlace() && exchange.getHttpStatus() != 0)
                .toList();
    }

    SeenOrder awaitChange(SeenOrder order) {
        return world.<Exchange>insist(
                        "a reader",
                        then -> world.clients.awaitChange(
                                order,
                                Duration.ofSeconds(20),
                                answer -> then.accept(answer.getOrdersCount() > 0 ? answer : null)))
                .getOrders(0);
    }

    JsonNode backlog() {
        return world.<JsonNode>insist("its status", then -> world.clients.operate("GET", "/v1/cluster", "", then))
                .get("backlog");
    }

    JsonNode paymentStats() {
        return control(Provider.PAYMENT, "stats").findFirst().orElseThrow();
    }

    List<Call> ledger(Provider provider) {
        return control(provider, "ledger")
                .map(line -> new Call(
                        line.get("order").asString(),
                        line.get("operation").asString(),
                        line.get("result").asString(),
                        line.at("/contents/payment_token").asString(""),
                        time(line, "received_at"),
                        line.hasNonNull("answered_at") ? time(line, "answered_at") - time(line, "received_at") : 0))
                .toList();
    }

    /** Every order as its customer's list shows it now. */
    List<SeenOrder> listed() {
        List<SeenOrder> orders = new ArrayList<>();
        int[] walking = {customers.size()};
        customers.forEach(customer -> list(customer, found -> {
            orders.addAll(found);
            walking[0]--;
        }));
        world.simulation.runUntil(() -> walking[0] == 0, Duration.ofMinutes(1));
        return orders;
    }

    void drain() {
        for (int waited = 0; backlog().get("moving").asInt() > 0 && waited < 120; waited++) {
            idle(1);
        }
    }

    /** Waits for every order to become final. */
    List<Order> settled() {
        drain();
        Map<String, List<Call>> calls = Stream.of(Provider.values())
                .flatMap(provider -> ledger(provider).stream())
                .filter(call -> FORWARD.contains(call.operation()))
                .collect(Collectors.groupingBy(Call::order));
        return listed().stream()
                .map(order -> {
                    if (order.getFinalMicros() == 0) {
                        throw new AssertionError("It has not settled: " + order);
                    }
                    List<Call> own = Objects.requireNonNull(calls.get(order.getId()));
                    double acceptedAt = since(order.getAcceptedMicros());
                    double finalAt = since(order.getFinalMicros());
                    double held = own.stream().mapToDouble(Call::held).sum();
                    return new Order(own.getFirst().token(), acceptedAt, finalAt, finalAt - acceptedAt - held);
                })
                .toList();
    }

    private void placeOrder() {
        Exchange.Builder order = world.shoppers.newOrder(dice.pick(customers));
        String prefix = dice.chance(0.05) ? "tok_flaky" : dice.chance(0.08) ? "tok_decline" : "";
        order.getPlaceBuilder().setPaymentToken(prefix + order.getPlace().getPaymentToken());
        world.clients.shop(order, _ -> {});
    }

    private void list(String customer, Consumer<List<SeenOrder>> then) {
        world.shoppers.walk(customer, 100, pages -> {
            if (pages.getLast().getHttpStatus() == 200) {
                then.accept(pages.stream()
                        .flatMap(page -> page.getOrdersList().stream())
                        .toList());
            } else {
                list(customer, then);
            }
        });
    }

    private Stream<JsonNode> control(Provider provider, String name) {
        return world.providers.get(provider, name).stream().map(JsonMapper.shared()::readTree);
    }

    private double time(JsonNode line, String field) {
        return since(Micros.of(Instant.parse(line.get(field).asString())));
    }

    private double since(long micros) {
        return (micros - startMicros) / 1e6;
    }

    private static JsonNode workload(String name) {
        return JsonMapper.shared().readTree(Load.class.getResourceAsStream("workloads/" + name + ".json"));
    }
}
