import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import larkspur.engine.calls.*;
import larkspur.engine.fence.Origin;
import larkspur.engine.gate.*;
import larkspur.events.*;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.providers.*;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.Subject;
import larkspur.transport.*;

/**
 * One node's calls in the flash sale, through the real gate, provider clients and sockets, to a server on another thread. It counts
 * the client's thread only, and sweeps the nearer caches between ticks. Several builds take turns on one core, tick by tick, so that
 * all meet the same noise. Arguments: hundreds of ticks, this one's turn, the number of turns, and a folder to meet in.
 */
public final class CallBench {
    static final int ORDERS_IN_A_TICK = 25, WARM_TICKS = 9000, WHEEL = 256;
    static final long TURN_NANOS = 5_000_000;
    static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final SplittableRandom random = new SplittableRandom(1), delays = new SplittableRandom(2);
    static final NettyLoop loop = new NettyLoop("client"), server = new NettyLoop("server");
    static final List<List<Exchange>> held = new ArrayList<>();
    static final Headers JSON = Headers.of("content-type", "application/json");
    static final long[] sweep = new long[3 << 17];
    static final Map<Operation, Gate.Circuit> circuits = new EnumMap<>(Operation.class);
    static LedgerSource payment, warehouse;
    static volatile int tick;
    static long swept, decided;

    static final class Attempt implements Consumer<Provider.Answer> {
        Subject order;
        Call call;
        Origin origin;
        Gate.Permit permit;

        public void accept(Provider.Answer answer) {
            decided += answer instanceof Provider.Decided ? 1 : 0;
            permit.finish(Provider.resultOf(answer));
        }
    }

    public static void main(String[] args) throws Exception {
        int spans = Integer.parseInt(args[0]), turn = Integer.parseInt(args[1]), turns = Integer.parseInt(args[2]);
        while (held.size() < WHEEL) held.add(new ArrayList<>());
        int port = HttpServer.start(server, new InetSocketAddress("127.0.0.1", 0), 1 << 16, CallBench::hold).address().getPort();
        long thread = loop.call(() -> connect(URI.create("http://127.0.0.1:" + port)));
        for (int i = 0; i < WARM_TICKS; i++) tick(i < WARM_TICKS - 1000 ? 6 : ORDERS_IN_A_TICK, false);
        new File(args[3], args[1]).mkdir();
        for (; !new File(args[3], "go").exists(); Thread.sleep(10)) tick(ORDERS_IN_A_TICK, false);
        double[] micros = new double[spans];
        long garbage = 0;
        for (int span = -3; span < spans; span++) {
            long nanos = THREADS.getThreadCpuTime(thread), bytes = THREADS.getThreadAllocatedBytes(thread), before = decided;
            for (int i = 0; i < 100; i++) {
                LockSupport.parkNanos(Math.floorMod(turn * TURN_NANOS - System.nanoTime(), turns * TURN_NANOS));
                tick(ORDERS_IN_A_TICK, true);
            }
            long orders = (decided - before) / 4;
            micros[Math.max(0, span)] = (THREADS.getThreadCpuTime(thread) - nanos) / 1e3 / orders;
            garbage = (THREADS.getThreadAllocatedBytes(thread) - bytes) / orders;
        }
        Arrays.sort(micros);
        String sockets = new String(new ProcessBuilder("ss", "-tin", "dport", "=", ":" + port).start().getInputStream().readAllBytes());
        long sent = java.util.regex.Pattern.compile("bytes_acked:(\\d+)").matcher(sockets).results().mapToLong(it -> Long.parseLong(it.group(1))).sum();
        System.out.printf("for four calls: %.2f us, %d B garbage, %d B sent%n", micros[spans / 2], garbage, 4 * sent / decided);
        System.exit(0);
    }

    static long connect(URI url) {
        List<HttpClient> toPayment = List.of(new CallSampler(new Http2Client(loop, url), loop, () -> {}, _ -> {}));
        List<HttpClient> toWarehouse = List.of(new CallSampler(new Http2Client(loop, url), loop, () -> {}, _ -> {}));
        PaymentClocks clocks = new PaymentClocks(loop, InstantSource.system(), toPayment, toWarehouse);
        payment = gateTo(clocks.regions());
        warehouse = gateTo(clocks.warehouseRegions());
        for (Operation each : Operation.values()) circuits.put(each, sourceOf(each).gate().circuit(each.word()));
        return Thread.currentThread().threadId();
    }

    /** The gate's time goes by ticks, so that it limits nothing while the warm-up runs flat out. */
    static LedgerSource gateTo(List<HttpClient> regions) {
        return new RegionGates("provider", LimiterWatch.over(regions, () -> tick * 12_000_000L), 1, Duration.ofSeconds(10),
                endpoint -> new AdaptiveGate(() -> tick * 12_000_000L, new SplittableRandom(3), () -> 3, endpoint)).of(0);
    }

    static LedgerSource sourceOf(Operation operation) {
        return operation.forward() == Operation.AUTHORIZE ? payment : warehouse;
    }

    /** A node leads two groups, and each sends its own calls after its commit. */
    static void tick(int orders, boolean cold) {
        List<Attempt> attempts = new ArrayList<>();
        for (int group = 0; group < 2; group++) {
            Origin origin = new Origin("9f3c51d07be2a684/s" + group + "/orders/provider-r0",
                    "00000000-00000001-5be1c0de93f27a1" + group + "-00000002-" + HexFormat.of().toHexDigits((long) tick));
            for (Operation operation : List.of(Operation.AUTHORIZE, Operation.CAPTURE, Operation.RESERVE, Operation.BOOK)) {
                for (int i = group; i < orders; i += 2) attempts.add(newAttempt(operation, origin));
            }
        }
        cool(cold);
        loop.call(() -> {
            for (Attempt attempt : attempts) attempt.permit = circuits.get(Operation.of(attempt.call)).tryAcquire(Gate.Lane.FIRST);
            for (Attempt attempt : attempts) {
                if (attempt.permit == null) continue;
                attempt.permit.sent();
                sourceOf(Operation.of(attempt.call)).provider().send(attempt.order, attempt.call, attempt.origin, attempt);
            }
            return null;
        });
        LockSupport.parkNanos(cold ? 1_500_000 : 50_000);
        cool(cold);
        server.call(() -> {
            held.set(++tick % WHEEL, new ArrayList<>()).forEach(CallBench::answer);
            return null;
        });
    }

    static Attempt newAttempt(Operation operation, Origin origin) {
        Basket.Builder basket = Basket.newBuilder().setCurrency("USD").setShipTo(Address.newBuilder()
                .setName("Shopper " + random.nextInt(1 << 24)).setLine1("12 Garden Street").setCity("Portland").setPostalCode("97201").setCountry("US"));
        do basket.addLines(Line.newBuilder().setSku("SKU-" + random.nextInt(1_000_000)).setQuantity(1).setUnitPrice(1999));
        while (random.nextBoolean());
        Attempt attempt = new Attempt();
        attempt.origin = origin;
        attempt.order = new Subject(OrderRef.of("c-" + random.nextInt(40_000_000), random.nextLong()).key());
        attempt.order.learn(basket.build().toByteString(), "");
        attempt.call = new Call(operation, switch (operation) {
            case AUTHORIZE -> CallRequest.toPay(random.nextInt(20_000), "USD", "tok_" + Long.toHexString(random.nextLong()), ByteString.copyFrom(new byte[16]));
            case CAPTURE -> CallRequest.toPay(random.nextInt(20_000), "USD", "").aimedAt(CallKey.after(0));
            default -> CallRequest.onHoldUntil(System.currentTimeMillis() + 600_000_000 - random.nextInt(500));
        }, CallKey.after(0), 0, false, 0);
        return attempt;
    }

    static void hold(Exchange exchange) {
        int median = switch (exchange.request().path()) { case "/v1/authorize" -> 33; case "/v1/capture" -> 12; case "/v1/book" -> 10; default -> 2; };
        held.get((tick + Math.clamp(Math.round(median * Math.exp(0.7 * delays.nextGaussian())), 1, WHEEL - 1)) % WHEEL).add(exchange);
    }

    static void answer(Exchange exchange) {
        String json = switch (exchange.request().path()) {
            case "/v1/authorize" -> "{'result':'authorized','expires_at':'2027-01-15T18:30:00." + delays.nextInt(100_000, 999_999) + "Z','payment_reference':'pay_" + delays.nextInt(1 << 30) + "'}";
            case "/v1/book" -> "{'result':'booked','tracking_number':'TRK" + delays.nextInt(1 << 30) + "'}";
            case "/v1/capture" -> "{'result':'captured'}";
            default -> "{'result':'reserved'}";
        };
        exchange.respond(new HttpResponse(200, JSON, JsonBuffer.fragment(json)));
    }

    static void cool(boolean cold) {
        for (int i = 0; cold && i < sweep.length; i += 8) swept += sweep[i];
    }
}
