package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.engine.calls.Provider;
import larkspur.engine.fence.Origin;
import larkspur.events.CallRequest;
import larkspur.events.Operation;
import larkspur.events.OrderRef;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.Subject;
import larkspur.transport.Batch;
import larkspur.transport.Batches;
import larkspur.transport.BatchingClient;
import larkspur.transport.Exchange;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallBatcherTest {
    private static final int CALLS = CallBatcher.FEWEST_CALLS;
    private static final String BATCH = "/v1/batch";
    private static final Origin ORIGIN = new Origin("caller", "p1", "p0");
    private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-0";

    private record Asked(Subject order, Call call, Origin origin) {}

    @AutoClose
    private final NettyLoop loop = new NettyLoop("test");

    /** Of the requests as they came over the wire. */
    private final List<String> paths = new CopyOnWriteArrayList<>();

    /** The calls as the adapter's handler got them. */
    private final List<String> seen = new CopyOnWriteArrayList<>();

    private HttpClient client;
    private HttpProvider provider;

    @BeforeEach
    void connect() {
        Batches adapter = new Batches(this::book);
        HttpServer server = HttpServer.start(
                loop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1 << 20, exchange -> {
                    paths.add(exchange.request().path());
                    adapter.handle(exchange);
                });
        client = new BatchingClient(new Http2Client(
                loop, URI.create("http://127.0.0.1:" + server.address().getPort())));
        client.allowBatches(true);
        provider = new HttpProvider("warehouse", List.of(client), Duration.ofSeconds(60));
        provider.sendBatches(loop, loop.ticker());
    }

    @Test
    void eachCallArrivesAsItWouldAloneAndGetsItsOwnAnswer() {
        List<Asked> calls = IntStream.range(0, Batch.MOST_CALLS + CALLS)
                .mapToObj(n ->
                        new Asked(order(n, 1, n % 2 == 0 ? "" : TRACE + "0"), booking(CallKey.after(n % 3)), ORIGIN))
                .toList();

        List<Provider.Answer> answers = send(calls);

        assertThat(paths).hasSizeBetween(2, 2 + CALLS).contains(BATCH);
        for (int n = 0; n < calls.size(); n++) {
            assertThat(((Provider.Decided) answers.get(n)).verdict().getReceipt())
                    .startsWith(new OrderRef(calls.get(n).order.key()).id());
        }
        List<String> batched = List.copyOf(seen);
        seen.clear();
        paths.clear();
        loop.call(() -> {
            client.allowBatches(false);
            return client;
        });
        assertThat(send(calls)).isEqualTo(answers);
        assertThat(paths).doesNotContain(BATCH);
        assertThat(seen).containsExactlyInAnyOrderElementsOf(batched);
    }

    @Test
    void onlyEnoughSmallUntracedCallsOfOnePositionShareABatch() {
        Call first = booking(CallKey.after(0));
        List<Asked> mixed = new ArrayList<>();
        IntStream.range(1, CALLS).forEach(n -> mixed.add(new Asked(order(n, 1, ""), first, ORIGIN)));
        mixed.add(new Asked(order(10, 1, ""), booking(new CallKey(1, "a key")), ORIGIN));
        mixed.add(new Asked(order(11, 1000, ""), first, ORIGIN));
        mixed.add(new Asked(order(12, 1, TRACE + "1"), first, ORIGIN));
        mixed.add(new Asked(order(13, 1, TRACE + "0 a=b, c=d"), first, ORIGIN));
        mixed.add(new Asked(order(14, 1, ""), first, new Origin("caller", "p2", "p0")));

        assertThat(send(mixed)).allMatch(Provider.Decided.class::isInstance);

        assertThat(paths).hasSameSizeAs(mixed).doesNotContain(BATCH);
    }

    private void book(Exchange exchange) {
        HttpRequest call = exchange.request();
        List<String> headers = Stream.of(
                        "content-type",
                        "caller",
                        "position",
                        "answered",
                        "idempotency-key",
                        "execute-before",
                        "traceparent")
                .map(name -> name + "=" + call.headers().get(name))
                .toList();
        seen.add(call.path() + headers + new String(call.body(), UTF_8));
        String verdict = "{\"result\":\"booked\",\"tracking_number\":\"%s\"}"
                .formatted(call.headers().get("idempotency-key"));
        exchange.respond(HttpResponse.of(200, "application/json", verdict.getBytes(UTF_8)));
    }

    /** All in one task, as after a commit. */
    private List<Provider.Answer> send(List<Asked> calls) {
        return loop
                .call(() -> calls.stream()
                        .map(asked -> {
                            CompletableFuture<Provider.Answer> answer = new CompletableFuture<>();
                            provider.send(asked.order, asked.call, asked.origin, answer::complete);
                            return answer;
                        })
                        .toList())
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private static Call booking(CallKey key) {
        return new Call(Operation.BOOK, CallRequest.onHoldUntil(4_000_000_000_000L), key, 0, false, 0);
    }

    private static Subject order(int number, int lines, String trace) {
        Basket.Builder basket =
                Basket.newBuilder().setShipTo(Address.newBuilder().setName("Zoë\n" + number));
        IntStream.range(0, lines)
                .forEach(line ->
                        basket.addLines(Line.newBuilder().setSku("TEA " + line).setQuantity(1)));
        Subject order = new Subject(OrderRef.of("c" + number, number).key());
        order.learn(basket.build().toByteString(), trace);
        return order;
    }
}
