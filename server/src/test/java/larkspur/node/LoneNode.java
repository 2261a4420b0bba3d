package larkspur.node;

import com.google.protobuf.ByteString;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import larkspur.api.Cluster;
import larkspur.api.HttpApi;
import larkspur.api.Keys;
import larkspur.archive.Archive;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.StoreAddress;
import larkspur.backup.Backup;
import larkspur.backup.BackupSettings;
import larkspur.directory.Directory;
import larkspur.directory.MapFile;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.OldSlotRows;
import larkspur.engine.transactions.SlotLog;
import larkspur.engine.transactions.TableByte;
import larkspur.engine.v1.StoredFence;
import larkspur.feed.FeedSettings;
import larkspur.feed.KafkaSink;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Releases;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.spi.Bytes;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedDisk;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import larkspur.testkit.TappedStores;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.json.JsonMapper;

/** A simulated cluster of one node and one shard, whose rows can be given and taken as text: service, table, key, value. */
final class LoneNode {
    static final Duration KEY_WINDOW = Duration.ofMinutes(10);
    private static final int BACKLOG_LIMIT = 8;
    static final Duration RETRY_BUDGET = Duration.ofSeconds(20);
    private static final Instant START = Instant.parse("2027-01-05T12:00:00Z");
    /** By number. */
    private static final List<String> SERVICES = List.of("payment", "stock", "shipping", "intake");

    /** Stands for the service in the rows of slots, whose tables are written as L for the log, and R and S for earlier releases' records and bodies. */
    private static final String SLOTS = "slots";

    /** Stands for the service in the row of the group's fence, without which the rows would be an earlier release's. */
    private static final String GROUP = "group";

    private static final HexFormat HEX = HexFormat.of();

    private final Simulation simulation = new Simulation(1);
    private final Map<String, Duration> latencies = new HashMap<>();
    private Store led;
    private Cluster cluster;

    /** @param providers answers a call, or returns null to let it hang */
    LoneNode(List<String> rows, Optional<String> poisonCustomer, Function<HttpRequest, HttpClient.Result> providers) {
        this(rows, poisonCustomer, BACKLOG_LIMIT, providers);
    }

    LoneNode(
            List<String> rows,
            Optional<String> poisonCustomer,
            int backlogLimit,
            Function<HttpRequest, HttpClient.Result> providers) {
        new SimulatedCluster(simulation, (process, stores) -> {
                    HttpClient client = (request, _, callback) -> Optional.ofNullable(
                                    switch (request.path()) {
                                        case "/v1/adapter" -> WarmUpTraffic.DECLARATION;
                                        case "/v1/fence" -> granted(request);
                                        case "/v1/leases" -> HttpResponse.of(404, "application/json", new byte[0]);
                                        case "/v1/fences" ->
                                            ownFence(request).orElseGet(() -> providers.apply(request));
                                        default -> providers.apply(request);
                                    })
                            .ifPresent(result -> {
                                Duration latency = latencies.get(request.path());
                                if (latency == null) {
                                    process.loop().execute(() -> callback.accept(result));
                                } else {
                                    process.loop().schedule(latency, () -> callback.accept(result));
                                }
                            });
                    cluster = Node.start(
                                    Releases.CURRENT,
                                    settings(poisonCustomer, backlogLimit),
                                    surroundings(process),
                                    holding(rows, stores),
                                    foundedDisk(),
                                    (_, _, _) -> new ProviderConnector.Connection(client),
                                    new LoadSignals(Integer.MAX_VALUE, () -> false, () -> false),
                                    Archive.Setup.real(StoreAddress::open),
                                    KafkaSink::new,
                                    Backup.Setup.real(StoreAddress::open))
                            .cluster();
                })
                .start(0);
        simulation.runUntil(() -> led != null, Duration.ofMinutes(1));
    }

    /** These providers keep no positions, so they take any fence. */
    private static HttpResponse granted(HttpRequest installation) {
        String body = "{\"fence\": "
                + JsonMapper.shared().readTree(installation.body()).get("fence") + "}";
        return HttpResponse.of(200, "application/json", body.getBytes(StandardCharsets.UTF_8));
    }

    /** They show a group that asks about itself its latest fence, so no start finds its rows old. */
    private Optional<HttpClient.Result> ownFence(HttpRequest listing) {
        String caller =
                URLDecoder.decode(listing.query(), StandardCharsets.UTF_8).substring("prefix=".length());
        if (!caller.endsWith("-r0")) {
            return Optional.empty();
        }
        StoredFence row =
                Bytes.decode(StoredFence.parser(), led.get(firstByte(GROUP, 'G').concat(ByteString.copyFromUtf8("f"))));
        String body = "{\"fences\": [{\"caller\": \"%s\", \"fence\": \"%s\"}]}".formatted(caller, row.getFence());
        return Optional.of(HttpResponse.of(200, "application/json", body.getBytes(StandardCharsets.UTF_8)));
    }

    /** The provider's own, which says that the call did nothing. */
    static HttpResponse refusal(int status, HttpRequest call) {
        String body = "{\"not_executed\": \"" + call.headers().get("idempotency-key") + "\"}";
        return HttpResponse.of(status, "application/json", body.getBytes(StandardCharsets.UTF_8));
    }

    /** The providers take this long to answer at one path. */
    void slowDown(String path, Duration latency) {
        latencies.put(path, latency);
    }

    long bytesOfSlotBodies() {
        long[] bytes = {0};
        for (ByteString table : List.of(Bytes.ofByte(SlotLog.TABLE), Bytes.ofByte(SlotLog.LARGE_BODIES))) {
            led.scan(table, table.concat(Bytes.of(-1)), (_, body) -> (bytes[0] += body.size()) > 0);
        }
        return bytes[0];
    }

    void run(Duration time) {
        simulation.runFor(time);
    }

    /** Returns at the moment of the reply. */
    Reply ask(Request.Builder request) {
        List<Cluster.Outcome> outcomes = new ArrayList<>();
        cluster.ask(0, request.build(), Duration.ZERO, outcomes::add);
        simulation.runUntil(() -> !outcomes.isEmpty(), Duration.ofMinutes(1));
        return ((Cluster.Answered) outcomes.getFirst()).reply();
    }

    /** Asks all at one moment, and returns the list that their outcomes are added to as they come. */
    List<Cluster.Outcome> askAtOnce(List<Request> requests, Duration wait) {
        List<Cluster.Outcome> outcomes = new ArrayList<>();
        requests.forEach(request -> cluster.ask(0, request, wait, outcomes::add));
        return outcomes;
    }

    HttpApi newApi(Keys keys) {
        return new HttpApi(
                ((ClusterView) cluster).loop(),
                cluster,
                keys,
                InstantSource.fixed(START),
                new SplittableRandom(1),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    }

    long heldBytes() {
        return cluster.budget().heldBytes();
    }

    List<String> rows() {
        List<String> rows = new ArrayList<>();
        for (String service : Stream.concat(SERVICES.stream(), Stream.of(SLOTS)).toList()) {
            for (char table : (service.equals(SLOTS) ? "RSL" : TableByte.TABLES).toCharArray()) {
                ByteString name = firstByte(service, table);
                led.scan(
                        name,
                        name.concat(Bytes.of(-1, -1)),
                        (key, value) ->
                                rows.add(String.join(" ", service, "" + table, hex(key.substring(1)), hex(value))));
            }
        }
        ByteString fence = ByteString.copyFromUtf8("f");
        rows.add(String.join(
                " ", GROUP, "G", hex(fence), hex(led.get(firstByte(GROUP, 'G').concat(fence)))));
        return rows;
    }

    private Stores holding(List<String> rows, Stores stores) {
        return new TappedStores(stores) {
            @Override
            public void place(GroupId id, Assignment assignment, Function<Store, Store.Leader> onLeading) {
                stores.place(id, assignment, store -> {
                    if (id.equals(Directory.GROUP)) {
                        return onLeading.apply(store);
                    }
                    rows.stream()
                            .map(row -> row.split(" "))
                            .forEach(row -> store.put(
                                    firstByte(row[0], row[1].charAt(0)).concat(bytes(row[2])), bytes(row[3])));
                    led = store;
                    return onLeading.apply(store);
                });
            }
        };
    }

    private NodeContext surroundings(SimulatedProcess process) {
        InstantSource clock = () -> START.plusNanos(simulation.loop().nanoTime());
        return new NodeContext(0, process.loop(), process.ticker(), process.network(), clock, simulation.newRandom());
    }

    /** The addresses and the folder are only labels: nothing opens them. */
    private SimulatedDisk foundedDisk() {
        SimulatedDisk disk = new SimulatedDisk(simulation.newRandom());
        MapFile.found(disk, "lone");
        return disk;
    }

    private static NodeSettings settings(Optional<String> poisonCustomer, int backlogLimit) {
        URI nowhere = URI.create("http://node.invalid:8080");
        ClusterSettings cluster = new ClusterSettings(
                List.of(nowhere),
                List.of("node.invalid:8180"),
                1,
                Map.of(),
                List.of(nowhere),
                List.of(nowhere),
                Keys.of("storefront", "operator"),
                backlogLimit,
                RETRY_BUDGET,
                KEY_WINDOW,
                Duration.ofSeconds(10),
                Duration.ofMinutes(1),
                false,
                BackupSettings.OFF,
                ArchiveSettings.NONE,
                FeedSettings.NONE,
                PrivacySettings.DEFAULT);
        return new NodeSettings(
                0, NodeSettings.founder(cluster, 0), Path.of("unused"), "unused", "cluster", poisonCustomer, cluster);
    }

    private static ByteString firstByte(String service, char table) {
        if (service.equals(GROUP)) {
            return Bytes.ofByte(0);
        }
        if (service.equals(SLOTS)) {
            return Bytes.ofByte(
                    switch (table) {
                        case 'R' -> OldSlotRows.RECORDS;
                        case 'S' -> OldSlotRows.BODIES;
                        default -> SlotLog.TABLE;
                    });
        }
        return Bytes.ofByte(TableByte.of(SERVICES.indexOf(service), table));
    }

    private static String hex(ByteString bytes) {
        return bytes.isEmpty() ? "-" : HEX.formatHex(bytes.toByteArray());
    }

    private static ByteString bytes(String hex) {
        return hex.equals("-") ? ByteString.EMPTY : ByteString.copyFrom(HEX.parseHex(hex));
    }
}
