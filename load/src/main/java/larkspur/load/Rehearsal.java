package larkspur.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ListPage;
import larkspur.load.v1.Read;
import larkspur.transport.Headers;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;

/**
 * Runs the load's own code against a stand-in in this process until the JVM has compiled it. Without this a load is hundreds
 * of milliseconds late in its first seconds, and would report that as the cluster's latency. The cluster sees none of it.
 */
final class Rehearsal {
    private static final long MOST_REQUESTS = 60_000;
    private static final Duration LONGEST = Duration.ofSeconds(4);
    private static final int AT_ONCE = 400;
    private static final Headers BEARER = Requests.bearer("rehearsal");
    private static final String ORDER = """
            {"id": "o1", "customer": "c1", "version": 4, "status": "confirmed", "step": "done", "replays": 0, "attempt": 1,
             "reason": null, "hold": "held", "charge": "charging", "tracking_number": "t1", "total": 1999, "currency": "USD",
             "accepted_at": "2027-01-05T09:30:00.000Z", "lines": [{"sku": "s1", "quantity": 1, "unit_price": 1999}],
             "ship_to": {"name": "Zoë", "line1": "a", "line2": "b", "city": "c", "region": "d", "postal_code": "e", "country": "US"},
             "history": [{"step": "stock", "outcome": "reserved", "at": "2027-01-05T09:30:00.300Z"},
                         {"step": "shipping", "outcome": "booked", "at": "2027-01-05T09:30:00.400Z"}]}""";

    private final Visits visits;
    private final String url;
    private final long requests;
    private final long endNanos = System.nanoTime() + LONGEST.toNanos();

    private Rehearsal(Visits visits, String url, long requests) {
        this.visits = visits;
        this.url = url;
        this.requests = requests;
    }

    /** A small run gets a small rehearsal. */
    static void run(List<Client> clients, Visits visits, long orders) {
        byte[] order = ORDER.getBytes(UTF_8);
        byte[] page = ("{\"orders\": [" + ORDER + "], \"next_cursor\": null}").getBytes(UTF_8);
        HttpHandler standIn = exchange -> exchange.respond(HttpResponse.of(
                200, "application/json", exchange.request().query().isEmpty() ? order : page));
        try (NettyLoop loop = new NettyLoop("load-rehearsal");
                HttpServer server = HttpServer.start(
                        loop, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 1 << 16, standIn)) {
            Rehearsal rehearsal = new Rehearsal(
                    visits, "http://127.0.0.1:" + server.address().getPort(), Math.min(orders, MOST_REQUESTS));
            IntStream.range(0, AT_ONCE)
                    .mapToObj(first -> rehearsal.start(clients.get(first % clients.size()), first))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private CompletableFuture<Void> start(Client client, long first) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        client.loop().execute(() -> send(client, first, done));
        return done;
    }

    private void send(Client client, long number, CompletableFuture<Void> done) {
        if (number >= requests || System.nanoTime() - endNanos > 0) {
            done.complete(null);
            return;
        }
        Visit visit = visits.draw(number);
        Exchange.Builder exchange = Exchange.newBuilder().setCustomer(visit.customer());
        switch ((int) (number % 3)) {
            case 0 -> exchange.setPlace(visit.place());
            case 1 ->
                exchange.setRead(Read.newBuilder().setOrderId(visit.place().getKey()));
            default -> exchange.setList(ListPage.newBuilder().setLimit(1));
        }
        client.send(url, Requests.toHttp(exchange.build(), BEARER), Client.TIMEOUT, result -> {
            Requests.addAnswer(result, exchange);
            try {
                exchange.build().writeDelimitedTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            send(client, number + AT_ONCE, done);
        });
    }
}
