package larkspur.verify.gather;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import larkspur.client.ApiRequests;
import larkspur.client.ClientException;
import larkspur.client.Router;
import larkspur.client.Try;
import larkspur.load.RunClock;
import larkspur.load.Target;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ListPage;
import larkspur.load.v1.Read;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;
import tools.jackson.core.JacksonException;

/**
 * One worker's way to read the cluster's orders, recording each answer as a load would. It can send nothing but GETs.
 * The worker queues requests and then waits in {@link #finish}, while callbacks run on this object's loop and may queue more.
 * So no thread is woken for a request, and a node gets them in few packets.
 */
final class Storefront implements AutoCloseable {
    /** Enough to fill a node's tick, and too few for several workers together to make it shed load. */
    private static final int IN_FLIGHT = 128;

    private static final Duration FLUSH_GAP = Duration.ofMillis(1);
    /** Outlasts an election or a restart. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private record Query(HttpRequest request, Exchange.Builder exchange, Consumer<Exchange> then) {}

    private final NettyLoop loop = new NettyLoop("verify", FLUSH_GAP);
    private final ApiRequests requests;
    private final Router router;
    private final RunClock clock;
    private final Horizon horizon;
    /** Holds at most a slice's requests. */
    private final Deque<Query> queued = new ArrayDeque<>();

    private CompletableFuture<Storefront> finished = new CompletableFuture<>();
    private int inFlight;

    Storefront(Target target, RunClock clock, Horizon horizon) throws IOException {
        this.horizon = horizon;
        this.clock = clock;
        requests = new ApiRequests(target.storefrontKey());
        try {
            router = Router.connect(loop, target.nodes(), target.trust(), requests);
        } catch (ClientException e) {
            loop.close();
            throw new IOException(e.getMessage(), e);
        }
    }

    /** The exchange has no order if the cluster says that there is none. */
    void read(String customer, String id, Consumer<Exchange> then) {
        queue(
                customer,
                requests.read(customer, id),
                Exchange.newBuilder().setRead(Read.newBuilder().setOrderId(id)),
                then);
    }

    void page(String customer, String cursor, Consumer<Exchange> then) {
        ListPage.Builder page = ListPage.newBuilder()
                .setLimit(horizon.pageSize())
                .setCursor(cursor)
                .setWalk(-1);
        queue(
                customer,
                requests.list(customer, horizon.pageSize(), cursor),
                Exchange.newBuilder().setList(page),
                answer -> then.accept(horizon.apply(answer)));
    }

    /** Returns once every queued request has had its callback. After it has thrown, only closing is left. */
    void finish() throws IOException, InterruptedException {
        finished = new CompletableFuture<>();
        loop.execute(this::sendMore);
        try {
            finished.get();
        } catch (ExecutionException e) {
            throw Parallel.asThrown(e.getCause());
        }
    }

    @Override
    public void close() {
        router.close();
        loop.close();
    }

    /** The last queued goes first, so a customer is finished while the node still has their rows at hand. */
    private void queue(String customer, HttpRequest request, Exchange.Builder exchange, Consumer<Exchange> then) {
        queued.push(new Query(request, exchange.setCustomer(customer), then));
    }

    private void sendMore() {
        for (; inFlight < IN_FLIGHT && !queued.isEmpty(); inFlight++) {
            send(queued.pop(), loop.nanoTime() + PATIENCE.toNanos());
        }
        if (inFlight == 0) {
            finished.complete(this);
        }
    }

    private void send(Query query, long giveUpNanos) {
        router.send(query.exchange.getCustomer(), query.request, Router.TIMEOUT, tried -> {
            if (!tried.last() || finished.isDone()) {
                return;
            }
            if (tried.problem() != null && tried.problem().undecided() && loop.nanoTime() - giveUpNanos < 0) {
                send(query, giveUpNanos);
                return;
            }
            try {
                query.then.accept(record(query, tried));
            } catch (IOException | RuntimeException e) {
                finished.completeExceptionally(e);
                return;
            }
            inFlight--;
            sendMore();
        });
    }

    private Exchange record(Query query, Try tried) throws IOException {
        Exchange.Builder exchange = query.exchange
                .setNode(tried.node())
                .setSentMicros(clock.micros(tried.sentNanos()))
                .setAnsweredMicros(clock.micros());
        int status = tried.result() instanceof HttpResponse response ? response.status() : 0;
        exchange.setHttpStatus(status);
        // A ledger may name a customer or an order that the API could never have had.
        if (exchange.hasRead() && (status == 404 || status == 400)) {
            return exchange.build();
        }
        if (tried.problem() != null && tried.problem().orderUnknown()) {
            return exchange.setProblem(tried.problem().code()).build();
        }
        if (status != 200) {
            throw new IOException("Can't read from the cluster: GET %s%s: %s"
                    .formatted(tried.node(), query.request.target(), tried.problem()));
        }
        byte[] body = ((HttpResponse) tried.result()).body();
        try {
            if (exchange.hasRead()) {
                exchange.addOrders(OrderJson.order(body));
            } else {
                OrderJson.page(body, exchange);
            }
        } catch (JacksonException e) {
            throw new IOException(tried.node() + " gave an unreadable answer: " + e.getOriginalMessage(), e);
        }
        return exchange.build();
    }
}
