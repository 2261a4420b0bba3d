package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.client.ApiRequests;
import larkspur.load.Requests;
import larkspur.platform.Buckets;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedProcess;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What operators are told of their actions, when requests are repeated, clocks go back and backups are restored. */
class OperatorActionsTest {
    private static final int NODES = 5;
    private static final int SHARDS = 5;
    private static final Duration LONG = Duration.ofMinutes(1);

    private final World world = new World(
            1,
            Plan.scripted(
                    Collections.nCopies(NODES, ""),
                    SHARDS,
                    10_000,
                    Duration.ofSeconds(2),
                    Duration.ofSeconds(1),
                    SimulatedCluster.SMALL,
                    2),
            Plant.NONE);

    private int via;

    @BeforeEach
    void refusePayment() {
        awaitNodes();
        world.providers.put(PAYMENT, "faults", "[{'fault':'refuse','operation':'authorize'}]");
    }

    @Test
    void aRepeatedStartDoesNotRunAStoppedJobInTheShardsThatMissedIt() {
        List<String> orders = stickOneInEachShard();
        String job = startWithoutShardZero();

        assertThat(post(job + "/stop", "", "stop").status()).isEqualTo(200);
        assertThat(json(post("/v1/cancellations", "{}", "k")).get("state").asString())
                .isEqualTo("stopped");
        idle(5);

        assertThat(statusOf(orders.getFirst())).isEqualTo("stuck");
        assertThat(get("/v1/actions").findValuesAsString("verb")).containsExactly("stop", "cancel");
    }

    @Test
    void aShardThatStartsAJobLateLeavesWhatWasParkedMeanwhile() {
        List<String> before = stickOneInEachShard();
        String job = startWithoutShardZero();
        List<String> later = stickOneInEachShard();

        post("/v1/cancellations", "{}", "k");
        idle(5);

        assertThat(before).map(this::statusOf).containsOnly("cancelled");
        assertThat(later).map(this::statusOf).containsOnly("stuck");
        assertThat(get(job).get("matched").asInt()).isEqualTo(SHARDS);
    }

    @Test
    void aShardThatStartsAJobLateLeavesWhatWasParkedMeanwhileThoughItsClockIsBehind() {
        stickOneInEachShard();
        startWithoutShardZero();
        setClocksBack();
        List<String> later = stickOneInEachShard();

        post("/v1/cancellations", "{}", "k");
        idle(5);

        List<String> statuses = later.stream().map(this::statusOf).toList();
        assertThat(statuses).contains("stuck").isSubsetOf("stuck", "cancelled");
        assertThat(statuses).containsOnly("stuck");
    }

    @Test
    void aShardThatIsSplitBeforeItStartsAJobCountsNoLaterLetter() {
        List<String> before = stickOneInEachShard();
        String job = startWithoutShardZero();
        new Shop(world).splitTo(2 * SHARDS);
        List<String> later = stick(IntStream.range(0, 40).mapToObj(number -> "late" + number));

        post("/v1/cancellations", "{}", "k");
        idle(5);

        assertThat(before).map(this::statusOf).containsOnly("cancelled");
        assertThat(later).map(this::statusOf).containsOnly("stuck");
        int matched = get(job).get("matched").asInt();
        assertThat(matched).isEqualTo(SHARDS);
    }

    @Test
    void aStoppedJobCountsTheOrdersThatOnlyWaitForANote() {
        List<String> orders = stickOneInEachShard();
        Stream.of(PAYMENT, WAREHOUSE).forEach(each -> world.providers.put(each, "faults", "[{'fault':'refuse'}]"));
        String job =
                String.valueOf(post("/v1/cancellations", "{}", "k").headers().get("location"));
        idle(3);

        JsonNode stopped = json(post(job + "/stop", "", "stop"));
        assertThat(stopped.get("done").asInt()).isZero();
        assertThat(stopped.path("awaiting").asInt(0)).isEqualTo(SHARDS);

        Stream.of(PAYMENT, WAREHOUSE).forEach(each -> world.providers.put(each, "faults", "[]"));
        idle(120);
        assertThat(orders).map(this::statusOf).containsOnly("cancelled");
        assertThat(get(job).get("done").asInt()).isEqualTo(SHARDS);
        assertThat(get(job).get("awaiting").asInt()).isZero();
    }

    @Test
    void aJobIsWholeThoughSomeShardsHaveHadAHundredSince() {
        stickOneInEachShard();
        String job = String.valueOf(
                post("/v1/cancellations", "{}", "first").headers().get("location"));
        idle(5);
        List<Integer> away = killShardZero();
        for (int later = 0; later < 100; later++) {
            send(HttpRequest.post("/v1/replays", Requests.bearer(Fleet.OPERATOR_KEY), "{}".getBytes(UTF_8)));
        }
        revive(away);
        List<String> later = stickOneInEachShard();

        assertThat(get("/v1/cancellations").get("jobs")).containsExactly(get(job));
        assertThat(get(job).get("state").asString()).isEqualTo("finished");
        assertThat(get(job).get("done").asInt()).isEqualTo(SHARDS);
        post("/v1/cancellations", "{}", "first");
        idle(5);
        assertThat(later).map(this::statusOf).containsOnly("stuck");
    }

    @Test
    void aRepeatedCancellationIsNotCalledAFailure() {
        String order = stickOneInEachShard().getFirst();
        post(order + "/cancel", "", "k");

        assertThat(post(order + "/cancel", "", "k").status()).isEqualTo(202);
        assertThat(post(order + "/cancel", "", "other").status()).isEqualTo(202);
        assertThat(get("/v1/actions").get("actions")).hasSize(1);
    }

    @Test
    void theRepeatOfAReplayThatFoundNothingParkedMovesNothing() {
        String order = stickOneInEachShard().getFirst();
        post(order + "/replay", "", "first");
        post(order + "/replay", "", "second");
        idle(20);

        assertThat(post(order + "/replay", "", "second").headers().get("idempotent-replayed"))
                .isEqualTo("true");
        assertThat(statusOf(order)).isEqualTo("stuck");
        assertThat(get(order).get("replays").asInt()).isOne();
    }

    @Test
    void aReplayThatFindsNothingParkedIsNotLogged() {
        String order = stickOneInEachShard().getFirst();
        post(order + "/cancel", "", "first");
        post(order + "/replay", "", "second");

        assertThat(get("/v1/actions").findValuesAsString("verb")).containsExactly("cancel");
    }

    @Test
    void aRecoveryIsListed() {
        new Shop(world).restore(world.backups.take());

        List<String> verbs = get("/v1/actions").required("actions").findValuesAsString("verb");
        assertThat(verbs).contains("recover");
        assertThat(verbs).as("once for all shards").hasSize(1);
    }

    @Test
    void jobsAndActionsAreNewestFirstThoughTheClocksGoBack() {
        List<String> orders = stickOneInEachShard();
        List<String> jobs = new ArrayList<>();
        List<String> subjects = new ArrayList<>();
        for (String order : orders) {
            setClocksBack();
            subjects.addFirst(json(post(order + "/cancel", "", order)).get("id").asString());
            setClocksBack();
            jobs.addFirst(json(post("/v1/replays", "{\"service\":\"stock\"}", order))
                    .get("id")
                    .asString());
            subjects.addFirst(jobs.getFirst());
        }

        assertThat(get("/v1/replays").findValuesAsString("id")).isEqualTo(jobs);
        assertThat(get("/v1/actions").get("actions").valueStream())
                .map(action ->
                        action.get(action.hasNonNull("job") ? "job" : "order").asString())
                .isEqualTo(subjects);
    }

    @Test
    void aPreviewFromBeforeARestoreTakesNothingThatItDidNotCount() {
        Backups.Copy backup = world.backups.take();
        awaitNodes();
        stickOneInEachShard();
        String preview = preview();
        world.backups.restore(backup);
        awaitNodes();
        List<String> uncounted = stickOneInEachShard();

        post("/v1/cancellations", preview, "k");
        idle(5);

        assertThat(uncounted).map(this::statusOf).containsOnly("stuck");
    }

    @Test
    void aPreviewOutlivesARestartOfAllNodes() {
        List<String> counted = stickOneInEachShard();
        String preview = preview();
        world.fleet.restartAll();
        awaitNodes();
        List<String> uncounted = stickOneInEachShard();

        post("/v1/cancellations", preview, "k");
        idle(5);

        assertThat(counted).map(this::statusOf).containsOnly("cancelled");
        assertThat(uncounted).map(this::statusOf).containsOnly("stuck");
    }

    @Test
    void theClustersStateSaysThatOrdersAreRefusedAndWhy() {
        IntStream.range(0, NODES).forEach(node -> world.fleet.setShortOfDisk(node, true));
        idle(2);
        send(Requests.toHttp(world.shoppers.newOrder("alice"), new ApiRequests(Fleet.STOREFRONT_KEY)));

        JsonNode cluster = get("/v1/cluster");
        assertThat(cluster.at("/backlog/shards_storage_full").asInt(0)).isEqualTo(SHARDS);
        assertThat(cluster.at("/latency/turned_away/count").asInt(0)).isOne();
    }

    private String preview() {
        return "{\"preview\":%s}"
                .formatted(json(post("/v1/cancellations?dry_run=true", "{}", "dry"))
                        .get("preview"));
    }

    private void setClocksBack() {
        IntStream.range(0, NODES).forEach(node -> world.fleet.stepClock(node, -1));
    }

    /** Returns the job's path. The shard says that it has no such job, and is down before it hears of its start. */
    private String startWithoutShardZero() {
        List<Integer> away = majorityOfShardZero();
        // The start waits for this leader's answer.
        SimulatedProcess slow = world.fleet
                .cluster()
                .process(get("/v1/topology")
                        .get("shards")
                        .valueStream()
                        .map(shard -> shard.get("nodes")
                                .valueStream()
                                .map(JsonNode::asInt)
                                .toList())
                        .filter(nodes ->
                                !nodes.containsAll(away) && !away.contains(nodes.getFirst()) && nodes.getFirst() != via)
                        .findFirst()
                        .orElseThrow()
                        .getFirst());
        slow.pause();
        HeldRequest start = new HeldRequest(world, via, posting("/v1/cancellations", "{}", "k")).arrive();
        world.simulation.runFor(Duration.ofMillis(100));
        away.forEach(world.fleet.cluster()::kill);
        slow.resume();
        HttpResponse half = start.awaitResponse(LONG);
        assertThat(half.status()).isEqualTo(503);
        revive(away);
        return String.valueOf(half.headers().get("location"));
    }

    private List<Integer> killShardZero() {
        List<Integer> away = majorityOfShardZero();
        away.forEach(world.fleet.cluster()::kill);
        idle(5);
        return away;
    }

    /** Requests go through another node from now on. */
    private List<Integer> majorityOfShardZero() {
        List<Integer> away = get("/v1/topology")
                .at("/shards/0/nodes")
                .valueStream()
                .limit(2)
                .map(JsonNode::asInt)
                .toList();
        via = IntStream.range(0, NODES)
                .filter(node -> !away.contains(node))
                .findFirst()
                .orElseThrow();
        return away;
    }

    private void revive(List<Integer> nodes) {
        nodes.forEach(world.fleet::startIfDead);
        awaitNodes();
    }

    /** Returns the orders' paths, by shard. */
    private List<String> stickOneInEachShard() {
        return stick(IntStream.range(0, SHARDS).mapToObj(OperatorActionsTest::customerIn));
    }

    private List<String> stick(Stream<String> customers) {
        ApiRequests api = new ApiRequests(Fleet.STOREFRONT_KEY);
        List<String> paths = customers
                .map(customer -> send(Requests.toHttp(world.shoppers.newOrder(customer), api)))
                .map(placed -> String.valueOf(placed.headers().get("location")))
                .toList();
        idle(20);
        assertThat(paths).map(this::statusOf).containsOnly("stuck");
        return paths;
    }

    @Test
    void refundsShipmentsSplitsAndDrainsAreListedOnceThoughTheyAreRepeated() {
        String order = stickOneInEachShard().getFirst();
        world.providers.put(PAYMENT, "faults", "[]");
        assertThat(post(order + "/refunds", "{}", "too-early").status()).isEqualTo(409);
        assertThat(post(order + "/replay", "", "replay").status()).isEqualTo(202);
        idle(60);

        for (List<String> deed : List.of(
                List.of(order + "/refunds", "{\"amount\": 1}"),
                List.of(order + "/shipments", "{\"carrier\": \"DHL\", \"tracking_number\": \"JD01\"}"),
                List.of("/v1/shards/split", "{\"to\": 6}"),
                List.of("/v1/nodes/4/drain", ""))) {
            for (int repeat = 0; repeat < 2; repeat++) {
                HttpResponse answer = post(deed.getFirst(), deed.getLast(), "key");
                assertThat(answer.status()).as(answer.text()).isBetween(200, 202);
                idle(10);
            }
        }

        assertThat(get("/v1/actions").findValuesAsString("verb"))
                .containsExactly("drain", "split", "ship", "refund", "replay");
    }

    @Test
    void pagesOfActionsHaveEachOnceAndReachAChangeOfSettingsBehindManyErasures() {
        world.<JsonNode>insist(
                "a setting",
                then -> world.clients.operate("PATCH", "/v1/settings", "{\"erase_within\": \"1h\"}", then));
        post("/v1/replays", "{}", "job");
        IntStream.range(0, 120)
                .mapToObj(number ->
                        new HeldRequest(world, via, posting("/v1/customers/c" + number + "/erase", "", "k")).arrive())
                .toList()
                .forEach(erasure ->
                        assertThat(erasure.awaitResponse(LONG).status()).isEqualTo(202));

        for (int limit : List.of(1, 7, 100)) {
            List<JsonNode> actions = new ArrayList<>();
            String cursor = "";
            do {
                JsonNode page = get("/v1/actions?limit=" + limit + "&cursor=" + cursor);
                page.path("actions").forEach(actions::add);
                cursor = page.path("next_cursor").stringValue("");
            } while (!cursor.isEmpty());

            assertThat(actions).hasSize(122).doesNotHaveDuplicates();
            assertThat(actions.subList(120, 122))
                    .map(action -> action.get("verb").asString())
                    .containsExactlyInAnyOrder("replay", "set");
        }
        assertThat(get("/v1/actions?cursor=12").toString()).contains("invalid_request", "cursor");
    }

    private static String customerIn(int shard) {
        return IntStream.range(0, 1000)
                .mapToObj(number -> "c" + number)
                .filter(customer -> Buckets.shardOf(Buckets.of(customer), SHARDS) == shard)
                .findFirst()
                .orElseThrow();
    }

    private String statusOf(String order) {
        return get(order).get("status").asString();
    }

    private JsonNode get(String target) {
        return json(send(HttpRequest.get(target, Requests.bearer(Fleet.OPERATOR_KEY))));
    }

    private HttpResponse post(String target, String body, String key) {
        return send(posting(target, body, key));
    }

    private static HttpRequest posting(String target, String body, String key) {
        return HttpRequest.post(
                target, Requests.bearer(Fleet.OPERATOR_KEY).with("idempotency-key", key), body.getBytes(UTF_8));
    }

    private HttpResponse send(HttpRequest request) {
        return new HeldRequest(world, via, request).arrive().awaitResponse(LONG);
    }

    private static JsonNode json(HttpResponse response) {
        return JsonMapper.shared().readTree(response.body());
    }

    private void awaitNodes() {
        world.simulation.runUntil(() -> world.plan.founders().stream().allMatch(world.fleet::isReady), LONG);
        idle(5);
    }

    private void idle(int seconds) {
        world.simulation.runFor(Duration.ofSeconds(seconds));
    }
}
