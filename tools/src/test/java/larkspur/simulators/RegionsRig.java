package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.testkit.Simulation;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;

/** A warehouse of three regions on a made-up clock, with slow disks and a network that can be made to fail. */
final class RegionsRig {
    static final int COUNT = 3;

    private static final List<URI> URLS = IntStream.range(0, COUNT)
            .mapToObj(region -> URI.create("http://region" + region + ".invalid"))
            .toList();

    final Simulation simulation;
    final List<Store> stores =
            Stream.<Store>generate(MemoryStore::new).limit(COUNT).toList();
    /** Messages between regions are lost, or arrive after their sender gave up. */
    boolean unreliable;

    boolean crossWires;

    private final RandomGenerator random;
    private final Life[] lives = new Life[COUNT];

    RegionsRig(long seed) {
        simulation = new Simulation(seed);
        random = simulation.newRandom();
        IntStream.range(0, COUNT).forEach(this::start);
    }

    void start(int region) {
        lives[region] = new Life(region);
    }

    void kill(int region) {
        lives[region].alive = false;
    }

    void pass(double seconds) {
        simulation.runFor(Micros.seconds(seconds));
    }

    String customerOf(int region) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> "c" + i)
                .filter(customer -> new Regions(0, URLS).of(customer) == region)
                .findFirst()
                .orElseThrow();
    }

    /** One unit of each, for an order that is named as its key. */
    Rig.Sent reserve(int region, String key, String... skus) {
        String lines =
                Stream.of(skus).map("{'sku':'%s','quantity':1}"::formatted).collect(Collectors.joining(","));
        return send(
                region,
                "POST",
                "/v1/reserve",
                key,
                "{'order':'%s','customer':'%s','lines':[%s]}".formatted(key, customerOf(region), lines));
    }

    void release(int region, String of) {
        send(
                region,
                "POST",
                "/v1/release",
                "undo-" + of,
                "{'order':'%s','customer':'%s','of':'%1$s'}".formatted(of, customerOf(region)));
    }

    Rig.Sent get(int region, String target) {
        return ask(region, "GET", target, "");
    }

    /** Waits for the answer. */
    Rig.Sent ask(int region, String method, String target, String body) {
        Rig.Sent sent = send(region, method, target, "key", body);
        simulation.runUntil(() -> sent.status() != null, Duration.ofMinutes(1));
        return sent;
    }

    Rig.Sent send(int region, String method, String target, String key, String body) {
        Rig.Sent sent = new Rig.Sent(HttpRequest.of(
                method,
                target,
                Headers.of("idempotency-key", key),
                body.replace('\'', '"').getBytes(UTF_8)));
        lives[region].simulator.handle(sent);
        return sent;
    }

    /** One run of a region's process. Once it is killed, nothing that it had begun goes on. */
    private final class Life implements Loop, Store {
        final Store disk;
        final Simulator simulator;
        boolean alive = true;

        Life(int region) {
            disk = stores.get(region);
            simulator = new Simulator(
                    Provider.WAREHOUSE,
                    new Regions(region, URLS),
                    IntStream.range(0, COUNT)
                            .<HttpClient>mapToObj(to -> (request, _, then) -> call(to, request, then))
                            .toList(),
                    this,
                    this,
                    () -> Rig.START.plusNanos(nanoTime()),
                    simulation.newRandom());
        }

        private void call(int to, HttpRequest request, Consumer<HttpClient.Result> then) {
            AtomicBoolean ended = new AtomicBoolean();
            Consumer<HttpClient.Result> end = result -> {
                if (!ended.getAndSet(true)) {
                    then.accept(result);
                }
            };
            schedule(Duration.ofMillis(unreliable ? 50 : 1_000), () -> end.accept(new HttpClient.InDoubt("timed out")));
            Rig.Sent sent = new Rig.Sent(request);
            sent.onAnswer = () -> schedule(transit(), () -> end.accept(sent.response));
            simulation.loop().schedule(transit(), () -> {
                Life peer = lives[crossWires ? (to + 1) % COUNT : to];
                peer.execute(() -> peer.simulator.handle(sent));
            });
        }

        private Duration transit() {
            return Duration.ofMillis(unreliable && random.nextInt(10) == 0 ? random.nextInt(50, 500) : 1);
        }

        @Override
        public LoadMonitor load() {
            throw new UnsupportedOperationException();
        }

        @Override
        public long nanoTime() {
            return simulation.loop().nanoTime();
        }

        @Override
        public void execute(Runnable task) {
            simulation.loop().execute(ifAlive(task));
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return simulation.loop().schedule(delay, ifAlive(task));
        }

        private Runnable ifAlive(Runnable task) {
            return () -> {
                if (alive) {
                    task.run();
                }
            };
        }

        @Override
        public byte[] get(Table table, byte[] key) {
            return disk.get(table, key);
        }

        @Override
        public List<Row> scan(Table table, byte[] from, int limit) {
            return disk.scan(table, from, limit);
        }

        @Override
        public void write(Batch batch, Runnable done) {
            schedule(Micros.seconds(random.nextDouble(0.005)), () -> disk.write(batch, done));
        }
    }
}
