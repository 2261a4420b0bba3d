package larkspur.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import tools.jackson.databind.JsonNode;

/**
 * Sends a customer's request to the node that leads their shard, and sends the very same request again until it is decided
 * or its time is up. It has one connection to each node that it uses, and tells of every try.
 */
public final class Router implements AutoCloseable {
    /** For one try, besides any time that the request asks the node to wait. */
    public static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Before each resend. The first four outlast an election, and the last is repeated until the time is up. */
    private static final List<Duration> PAUSES = LongStream.of(20, 100, 400, 1_500, 2_500)
            .mapToObj(Duration::ofMillis)
            .toList();
    /** Is added to the time that a node asks for. */
    private static final Duration SPREAD = Duration.ofMillis(300);
    /** No try begins later than this after the first one failed. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    /** Enough to reach each node of a shard. */
    private static final int MOST_DETOURS = 2;

    /** A token goes stale again only if another refusal falls between two sends. */
    private static final int MOST_RENEWALS = 3;

    private final FencingTokens tokens = new FencingTokens();
    private final NettyLoop loop;
    private final Routes routes;

    private Router(NettyLoop loop, Routes routes) {
        this.loop = loop;
        this.routes = routes;
    }

    /**
     * Takes the map from the first of these nodes that gives it. It blocks, so don't call it on the loop.
     *
     * @throws ClientException if none does, or the key is wrong
     */
    public static Router connect(NettyLoop loop, List<URI> nodes, Trust trust, ApiRequests requests) {
        List<String> seeds =
                nodes.stream().map(URI::toString).map(Server::checked).toList();
        List<String> failures = new ArrayList<>();
        for (String node : seeds) {
            CompletableFuture<HttpClient.Result> answer = new CompletableFuture<>();
            try (Http2Client connection = new Http2Client(loop, URI.create(node), trust)) {
                loop.execute(() -> connection.send(requests.topology(), TIMEOUT, answer::complete));
                Optional<Topology> map = Topology.of(answer.join());
                if (map.isPresent()) {
                    return new Router(loop, new Routes(loop, trust, seeds, requests.topology(), map.get()));
                }
            }
            Problem problem = Problem.of(answer.join());
            if (problem.status() == 401 || problem.status() == 403) {
                throw new ClientException(node + " does not take the storefront key", problem);
            }
            failures.add("\n  " + node + ": " + problem);
        }
        throw new ClientException(
                "Can't reach the cluster",
                Problem.noAnswer("no node gave its routing map. Is it up?" + String.join("", failures)));
    }

    /** The latest that is known. Any thread may ask. */
    public Topology topology() {
        return routes.topology();
    }

    /**
     * Call it on the loop, where the listener runs too.
     *
     * @param timeout for each try
     */
    public void send(String customer, HttpRequest request, Duration timeout, Consumer<Try> listener) {
        new Call(customer, () -> new Sending(request, timeout, Duration.ZERO), listener)
                .send(routes.choose(customer, ""));
    }

    /** Likewise, for a request that asks the node to wait. It is made anew for each try, with the wait of that moment. */
    void poll(
            String customer, Supplier<Duration> wait, Function<Duration, HttpRequest> request, Consumer<Try> listener) {
        Supplier<Sending> next = () -> {
            Duration now = wait.get();
            // Whole seconds, since a connection keeps a queue for each distinct timeout.
            return new Sending(request.apply(now), TIMEOUT.plusSeconds(now.toSeconds()), now);
        };
        new Call(customer, next, listener).send(routes.choose(customer, ""));
    }

    /** A router on another loop, which has this one's map and nothing else of it. */
    Router on(NettyLoop other) {
        return new Router(other, routes.on(other));
    }

    /** Likewise, but the first try goes to this node unless it is down. */
    public void sendThrough(String node, String customer, HttpRequest request, Consumer<Try> listener) {
        new Call(customer, () -> new Sending(request, TIMEOUT, Duration.ZERO), listener)
                .send(routes.usable(node) ? node : routes.choose(customer, ""));
    }

    /** Fails the tries that are under way. Call it from any thread, before closing the loop. */
    @Override
    public void close() {
        loop.call(() -> {
            routes.close();
            return this;
        });
    }

    private record Sending(HttpRequest request, Duration timeout, Duration waiting) {}

    private final class Call {
        private final String customer;
        private final Supplier<Sending> next;
        private final Consumer<Try> listener;
        private int resends;
        private int detours;
        private int renewals;
        private long giveUpNanos;

        Call(String customer, Supplier<Sending> next, Consumer<Try> listener) {
            this.customer = customer;
            this.next = next;
            this.listener = listener;
        }

        void send(String node) {
            // A try that left now would carry a current token, and could make an order whose key has since been
            // refused.
            if (listener instanceof Answer answer && answer.isOver()) {
                return;
            }
            long sentNanos = loop.nanoTime();
            int shard = routes.topology().shardOf(customer);
            Sending sending = next.get();
            routes.server(node).send(tokens.addTo(sending.request, shard), sending.timeout, result -> {
                routes.learnFrom(result, shard);
                if (tokens.renewFrom(result, shard) && renewals++ < MOST_RENEWALS) {
                    send(node);
                    return;
                }
                if (result instanceof HttpClient.NotSent
                        && loop.nanoTime() - sentNanos < sending.timeout.toNanos()
                        && detour(node)) {
                    return;
                }
                Problem problem = null;
                boolean tookNoEffect = result instanceof HttpClient.NotSent;
                if (!(result instanceof HttpResponse response)) {
                    problem = Problem.of(result);
                } else if (response.status() / 100 != 2 && response.status() != HttpResponse.NOT_MODIFIED) {
                    JsonNode body = Problem.body(response);
                    problem = Problem.of(response, body);
                    tookNoEffect =
                            !problem.isFromProxy() && body.path("not_executed").asBoolean(false);
                }
                // Time that the node was asked to take was not spent failing.
                giveUpNanos += Math.min(loop.nanoTime() - sentNanos, sending.waiting.toNanos());
                int resend = resends;
                boolean again = problem != null && problem.undecided() && resendLater(node, problem);
                listener.accept(new Try(resend, node, sentNanos, result, problem, tookNoEffect, !again));
            });
        }

        /** No node has seen the request, as when one is stopping, so the same try can go to another at once. */
        private boolean detour(String closed) {
            routes.refreshSoon();
            String other = routes.choose(customer, closed);
            if (detours == MOST_DETOURS || routes.closed() || other.equals(closed) || !routes.usable(other)) {
                return false;
            }
            detours++;
            send(other);
            return true;
        }

        /** An overloaded leader gets the time that it asks for, and no detour: any other node would only forward to it. */
        private boolean resendLater(String node, Problem problem) {
            boolean overloaded = problem.code().equals("overloaded");
            if (!overloaded) {
                routes.refreshSoon();
            }
            if (routes.closed()) {
                return false;
            }
            if (resends == 0) {
                giveUpNanos = loop.nanoTime() + PATIENCE.toNanos();
            }
            Duration left = Duration.ofNanos(giveUpNanos - loop.nanoTime());
            Duration least = overloaded ? problem.retryAfter() : Duration.ZERO;
            if (left.compareTo(least) <= 0) {
                return false;
            }
            // Whole seconds would bring a crowd back in waves.
            Duration own = least.isZero() ? PAUSES.get(Math.min(resends, PAUSES.size() - 1)) : SPREAD;
            Duration pause = Collections.min(List.of(least.plus(Routes.jittered(own)), left));
            resends++;
            loop.schedule(pause, () -> send(routes.choose(customer, overloaded ? "" : node)));
            return true;
        }
    }
}
