package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cloudevents.CloudEvent;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The feed of a loaded cluster, to a real broker, while both are killed. docs/feed.md says how to run it for longer. */
class FeedIT {
    private static final int RATE = Integer.getInteger("feed.rate", 100);
    private static final int SECONDS = Integer.getInteger("feed.seconds", 10);
    private static final String TRACE = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
    private static final int JUMP = 1_000_000_000;
    /** After a jump, the bits above these tell the recovery that an event's number is from. */
    private static final int TIMELINE_SHIFT = 19;

    private static final String TOPIC = "larkspur.orders";
    private static final String KEY = "a-clients-idempotency-key";

    @TempDir
    Path dir;

    private TestCluster cluster;
    /** The one order whose numbers may jump. */
    private String recovered = "";

    @Test
    void theTopicTellsEveryOrderInOrder() throws Exception {
        try (Broker broker = new Broker(dir.resolve("kafka"));
                TestCluster started = TestCluster.up(
                        dir.resolve("shop"),
                        "--shards=6",
                        "--feed=" + broker.address(),
                        "--feed-properties=" + properties(broker))) {
            cluster = started;
            broker.start();
            String traced = placeTraced();
            await().atMost(Run.PATIENCE)
                    .until(() -> cluster.run("status").succeeded().out().contains("Feed:    0 events to send"));

            var load = new FutureTask<>(() -> cluster.run("load", "--rate=" + RATE, "--duration=" + SECONDS + "s"));
            new Thread(load).start();
            int kills = 0;
            do {
                disturb(broker, kills++ % TestCluster.NODES, load);
            } while (!load.isDone() && accepted() < (long) RATE * SECONDS / 4 * 3);
            load.get().succeeded();
            awaitStatus(status -> status.at("/backlog/moving").asLong()
                            + status.at("/backlog/finishing").asLong()
                            + status.at("/feed/events").asLong()
                    == 0);

            List<ConsumerRecord<String, CloudEvent>> records = broker.read(TOPIC);
            Map<String, List<CloudEvent>> stories = firstCopies(records);
            assertThat(stories).hasSize((int) accepted());
            Api api = cluster.api();
            for (List<CloudEvent> story : stories.values()) {
                compare(story, api);
            }
            assertThat(records)
                    .filteredOn(record -> record.key().equals(traced))
                    .hasSizeGreaterThanOrEqualTo(5)
                    .allSatisfy(record -> {
                        assertThat(record.value().getExtension("traceparent")).isEqualTo(TRACE);
                        assertThat(record.headers().lastHeader("traceparent").value())
                                .asString(UTF_8)
                                .isEqualTo(TRACE);
                    });
            for (int node = 0; node < TestCluster.NODES; node++) {
                assertThat(Path.of(cluster.node(node).path("log").asString()))
                        .content()
                        .doesNotContain(Broker.PASSWORD, "ERROR");
            }
            System.out.printf(
                    "%d orders, %d events and %d repeats, through %d kills of the broker and a node%n",
                    stories.size(),
                    stories.values().stream().mapToInt(List::size).sum(),
                    records.size()
                            - stories.values().stream().mapToInt(List::size).sum(),
                    kills);
        }
    }

    @Test
    void aRefusedEventWaitsAloneAndARestoredOrderGoesOnAboveTheTopicsNumbers(@TempDir Path backup) throws Exception {
        try (Broker broker = new Broker(dir.resolve("kafka"));
                TestCluster started = TestCluster.up(
                        dir.resolve("shop"),
                        "--shards=1",
                        "--retry-budget=5s",
                        "--feed=" + broker.address(),
                        "--feed-properties=" + properties(broker))) {
            cluster = started;
            broker.start();
            cluster.payment().setFaults("[{\"fault\": \"refuse\", \"match\": \"tok_flaky\"}]");
            Storefront shop = cluster.storefront(0);
            JsonNode flaky = shop.place("ada", new Storefront.Basket("TEAPOT-1", "tok_flaky", "12345"));
            shop.awaitField(flaky, "status", "stuck");
            awaitEventsToSend(0);

            broker.limit(TOPIC, 2048);
            JsonNode large = shop.place("bob", largeBasket());
            JsonNode small = shop.place("eve", Storefront.Basket.PLAIN);
            shop.awaitField(large, "charge", "charged");
            shop.awaitField(small, "charge", "charged");
            awaitEventsToSend(5);
            assertThat(firstCopies(broker.read(TOPIC))).containsOnlyKeys(idOf(flaky), idOf(small));

            Path data = cluster.dir().resolve("data");
            cluster.run("down").succeeded();
            Run.of(new ProcessBuilder("cp", "-a", data.toString(), backup.toString()), "")
                    .succeeded();
            cluster.run("up").succeeded();
            cluster.payment().setFaults("[{\"fault\": \"refuse\", \"match\": \"tok_flaky\"}]");
            replay(flaky);
            shop.awaitField(flaky, "status", "stuck");
            awaitEventsToSend(5);

            cluster.run("down").succeeded();
            Disks.delete(data);
            Files.move(backup.resolve("data"), data);
            broker.limit(TOPIC, 1 << 20);
            cluster.run("restore").succeeded();
            cluster.run("up").succeeded();
            cluster.run("recover", "--replay").succeeded();
            recovered = idOf(flaky);
            replay(flaky);
            shop.awaitField(flaky, "charge", "charged");
            awaitEventsToSend(0);

            Map<String, List<CloudEvent>> stories = firstCopies(broker.read(TOPIC));
            compare(stories.get(idOf(large)), cluster.api());
            assertThat(stories.get(idOf(flaky)))
                    .extracting(event -> event.getType().split("\\.", -1)[2])
                    .containsExactly(
                            "placed",
                            "stuck",
                            "replayed",
                            "stuck",
                            // The recovery says so again.
                            "stuck",
                            "replayed",
                            "authorized",
                            "reserved",
                            "confirmed",
                            "captured");
        }
    }

    @Test
    void anOrdersEventsStayInOnePartitionWhenTheTopicGainsMore() throws Exception {
        try (Broker broker = new Broker(dir.resolve("kafka"));
                TestCluster started = TestCluster.up(
                        dir.resolve("shop"),
                        "--shards=1",
                        "--feed=" + broker.address(),
                        "--feed-properties=" + properties(broker))) {
            cluster = started;
            broker.start();
            cluster.payment().setFaults("[{\"fault\": \"refuse\", \"match\": \"tok_flaky\"}]");
            Storefront shop = cluster.storefront(0);
            List<JsonNode> open = new ArrayList<>();
            for (int customer = 0; customer < 8; customer++) {
                open.add(
                        shop.place("open-" + customer, new Storefront.Basket("MUG-" + customer, "tok_flaky", "12345")));
            }
            awaitEventsToSend(0);

            broker.grow(TOPIC, 9);
            await().atMost(Run.PATIENCE).pollInSameThread().until(() -> {
                shop.place("later", Storefront.Basket.PLAIN);
                return broker.read(TOPIC).stream().anyMatch(record -> record.partition() > 3);
            });
            cluster.payment().setFaults("[]");
            for (JsonNode order : open) {
                shop.awaitField(order, "charge", "charged");
            }
            awaitEventsToSend(0);

            Map<String, List<CloudEvent>> stories = firstCopies(broker.read(TOPIC));
            assertThat(open)
                    .allSatisfy(order -> assertThat(stories.get(idOf(order))).hasSize(5));
        }
    }

    @Test
    void theFeedIsTurnedOnWithOAuthWhileNodesRunAndGoesOnAfterARestoreFromTheBackup(@TempDir Path backup)
            throws Exception {
        try (Broker broker = new Broker(dir.resolve("kafka"));
                TestCluster started =
                        TestCluster.up(dir.resolve("shop"), "--shards=2", "--backup=" + backup, "--backup-wait")) {
            cluster = started;
            broker.start();
            String feed = "feed=" + broker.address();
            String properties = "feed-properties=" + properties(broker.accessByToken());
            cluster.run("settings", feed).failedWith("feed is refused", "need TLS");
            cluster.run("settings", feed, properties, "feed-topic=mistyped").failedWith("feed is refused", "mistyped");
            assertThat(cluster.run("settings", feed, properties).succeeded().out())
                    .doesNotContain(Broker.PASSWORD);
            await().atMost(Run.PATIENCE).until(() -> cluster.run("status").out().contains(" s behind"));
            cluster.payment().setFaults("[{\"fault\": \"refuse\", \"match\": \"tok_flaky\"}]");
            Storefront shop = cluster.storefront(0);
            JsonNode open = shop.place("ada", new Storefront.Basket("TEAPOT-1", "tok_flaky", "12345"));
            awaitEventsToSend(0);
            for (int node = 0; node < TestCluster.NODES; node++) {
                cluster.kill(node);
                Disks.delete(cluster.dataDir(node));
            }
            cluster.payment().setFaults("[]");

            cluster.run("restore", "--from=" + backup).succeeded();
            cluster.run("up", "--" + feed, "--" + properties).succeeded();
            cluster.run("recover", "--replay").succeeded();

            recovered = idOf(open);
            JsonNode later = shop.place("bob", Storefront.Basket.PLAIN);
            List.of(open, later).forEach(order -> shop.awaitField(order, "charge", "charged"));
            awaitEventsToSend(0);
            Map<String, List<CloudEvent>> stories = firstCopies(broker.read(TOPIC));
            assertThat(stories).containsOnlyKeys(idOf(open), idOf(later));
            for (List<CloudEvent> story : stories.values()) {
                compare(story, cluster.api());
            }
        }
    }

    /** Its lines don't compress. */
    private static Storefront.Basket largeBasket() {
        Random random = new Random(1);
        String nextLine = "\", \"quantity\": 1, \"unit_price\": 1}, {\"sku\": \"";
        String skus = Stream.generate(() -> new BigInteger(240, random).toString(Character.MAX_RADIX))
                .limit(100)
                .collect(Collectors.joining(nextLine));
        return new Storefront.Basket(skus, "tok_123", "12345");
    }

    private void replay(JsonNode order) throws Exception {
        cluster.run("dead-letters", "replay", "--customer=ada", "--order=" + idOf(order))
                .succeeded();
    }

    private static String idOf(JsonNode order) {
        return order.path("id").asString();
    }

    private void awaitEventsToSend(int events) {
        awaitStatus(status -> status.at("/feed/events").asLong() == events);
    }

    private Path properties(Broker broker) throws IOException {
        return properties(broker.access());
    }

    private Path properties(Map<String, String> access) throws IOException {
        return Files.write(
                dir.resolve("kafka.properties"),
                access.entrySet().stream().map(Object::toString).toList());
    }

    /** Kills a node while it sends, and the broker while the next leader does. Orders must go on without both. */
    private void disturb(Broker broker, int node, Future<?> load) throws Exception {
        Storefront shop = cluster.storefront((node + 1) % TestCluster.NODES);
        // On a busy machine the load may be over before it has placed as many orders as are waited for.
        Runnable sell = () -> {
            if (load.isDone()) {
                IntStream.range(0, 10).forEach(customer -> shop.place("late-" + customer, Storefront.Basket.PLAIN));
            }
        };
        awaitMoreOrders(2 * RATE, sell);
        cluster.kill(node);
        awaitMoreOrders(RATE, sell);
        broker.kill();
        awaitMoreOrders(RATE, sell);
        awaitStatus(status -> status.at("/feed/events").asLong() >= RATE, sell);
        broker.start();
        // In a longer run, shards also move to a fourth node and back.
        cluster.run("up", "--nodes=" + (TestCluster.NODES + node % 2)).succeeded();
        cluster.awaitReady(node);
        awaitStatus(status -> status.at("/feed/lag_ms").asLong() < 2000);
    }

    /** Or until the load has no more to offer. */
    private void awaitMoreOrders(int count, Runnable meanwhile) {
        long wanted = Math.min(accepted() + count, (long) RATE * SECONDS / 10 * 9);
        awaitStatus(status -> status.at("/backlog/accepted").asLong() >= wanted, meanwhile);
    }

    private long accepted() {
        return awaitStatus(_ -> true).at("/backlog/accepted").asLong();
    }

    private JsonNode awaitStatus(Predicate<JsonNode> wanted) {
        return awaitStatus(wanted, () -> {});
    }

    private JsonNode awaitStatus(Predicate<JsonNode> wanted, Runnable meanwhile) {
        Api api = new Api(
                List.of(cluster.url(0), cluster.url(1)),
                cluster.file().path("operator_key").asString(),
                cluster.trust());
        return await().atMost(Run.PATIENCE)
                .until(
                        () -> {
                            meanwhile.run();
                            return api.get("/v1/cluster");
                        },
                        status -> status.at("/backlog/unanswered_shards").isEmpty() && wanted.test(status));
    }

    private String placeTraced() throws Exception {
        URI orders = cluster.url(0).resolve("/v1/customers/ada/orders");
        HttpRequest request = HttpRequest.newBuilder(orders)
                .header(
                        "Authorization",
                        "Bearer " + cluster.file().path("storefront_key").asString())
                .header("Idempotency-Key", KEY)
                .header("Content-Type", "application/json")
                .header("traceparent", TRACE)
                .POST(HttpRequest.BodyPublishers.ofString(Storefront.Basket.PLAIN.json()))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            var answer = await().atMost(Run.PATIENCE)
                    .until(() -> http.send(request, BodyHandlers.ofString()), sent -> sent.statusCode() != 503);
            return Storefront.body(answer, 202).path("id").asString();
        }
    }

    /** Does what docs/feed.md tells a consumer to, and checks what that rests on. */
    private Map<String, List<CloudEvent>> firstCopies(List<ConsumerRecord<String, CloudEvent>> records) {
        String[] secrets = {
            "tok_",
            KEY,
            "High Street",
            Broker.PASSWORD,
            cluster.file().path("storefront_key").asString()
        };
        Map<String, List<CloudEvent>> stories = new HashMap<>();
        Map<String, Integer> partitions = new HashMap<>();
        Map<String, CloudEvent> byId = new HashMap<>();
        for (ConsumerRecord<String, CloudEvent> record : records) {
            CloudEvent event = record.value();
            int sequence = (Integer) event.getExtension("ordersequence");
            String name = event.getType().replaceAll("^larkspur\\.|\\.v1$", "").replace('.', '_');
            String ending = switch (name) {
                case "order_replayed", "order_stuck", "payment_capture_failed" -> Integer.toString(sequence);
                default -> name;
            };
            assertThat(event.getId()).matches(record.key() + "\\." + ending);
            assertThat(event.getSubject()).isEqualTo(record.key());
            assertThat(partitions.computeIfAbsent(record.key(), _ -> record.partition()))
                    .isEqualTo(record.partition());
            assertThat(event.toString() + data(event)).doesNotContain(secrets);
            List<CloudEvent> story = stories.computeIfAbsent(record.key(), _ -> new ArrayList<>());
            CloudEvent first = byId.putIfAbsent(event.getId(), event);
            if (first == null) {
                int last = story.isEmpty() ? 0 : (Integer) story.getLast().getExtension("ordersequence");
                boolean jumps = record.key().equals(recovered) && last < JUMP && sequence > JUMP;
                // A leader that takes a recovery over begins it again, and so says once more that the order is stuck.
                boolean jumpsAgain = last > JUMP
                        && (sequence >> TIMELINE_SHIFT) > (last >> TIMELINE_SHIFT)
                        && name.equals("order_stuck")
                        && story.getLast().getType().equals(event.getType());
                if (jumpsAgain) {
                    story.removeLast();
                }
                assertThat(jumps || jumpsAgain || sequence == last + 1)
                        .as("%s after %d", event, last)
                        .isTrue();
                story.add(event);
            } else {
                assertThat(event).isEqualTo(first);
            }
        }
        return stories;
    }

    private static void compare(List<CloudEvent> story, Api api) throws InterruptedException {
        JsonNode placed = data(story.getFirst());
        JsonNode order = api.get("/v1/customers/%s/orders/%s"
                .formatted(
                        placed.path("customer").asString(), placed.path("order").asString()));
        String expected = switch (order.path("reason").asString("")) {
            case "payment_declined" -> "order.rejected";
            case "out_of_stock" ->
                order.path("payment_reference").isNull()
                        ? "order.rejected"
                        : "payment.authorized order.rejected payment.released";
            case "undeliverable" -> "payment.authorized stock.reserved order.rejected payment.released";
            default -> "payment.authorized stock.reserved order.confirmed payment.captured";
        };
        String parked = order.path("replays").isNull() ? "order.stuck order.replayed " : "";
        assertThat(story.stream().map(CloudEvent::getType))
                .as("%s", order)
                .containsExactly(("order.placed " + parked + expected)
                        .replaceAll("\\S+", "larkspur.$0.v1")
                        .split(" "));
        for (CloudEvent event : story) {
            for (String field : List.of("lines", "total", "currency", "reason", "tracking_number")) {
                if (field.equals("reason") && event.getType().contains(".stuck.")) {
                    assertThat(data(event).path(field).asString()).isEqualTo("restored");
                } else {
                    assertThat(data(event).get(field)).isIn(null, order.get(field));
                }
            }
        }
        assertThat(placed.get("lines")).isEqualTo(order.get("lines"));
    }

    private static JsonNode data(CloudEvent event) {
        return Json.MAPPER.readTree(event.getData().toBytes());
    }
}
