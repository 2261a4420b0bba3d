package larkspur.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Places and follows orders for a storefront. Make one and share it among all threads. Calls block, and cost no more than
 * the calling thread while they do, so virtual threads suit them. Each throws a {@link ClientException} if the cluster finds
 * fault with it, and each but {@link #place} also if every try fails.
 */
public final class OrderClient implements AutoCloseable {
    private static final Duration LONGEST_POLL = Duration.ofSeconds(20);
    /** A request leaves at once unless another just has. Then it waits for company, which saves the node packets. */
    private static final Duration WRITE_GAP = Duration.ofMillis(1);

    private static final Set<String> CONTENT_FAULTS = Set.of("invalid_request", "too_large", "key_reused");

    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();

    private final NettyLoop loop;
    private final ApiRequests requests;
    private final Router router;
    private final Set<Answer> awaited = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    private OrderClient(NettyLoop loop, ApiRequests requests, Router router) {
        this.loop = loop;
        this.requests = requests;
        this.router = router;
    }

    /** Takes the URLs of some nodes, of which one must be up. It learns the others from that one. */
    public static OrderClient connect(List<URI> nodes, String storefrontKey) {
        return connect(nodes, storefrontKey, Trust.SYSTEM);
    }

    /** Likewise, for {@code https} URLs of a cluster that has a CA of its own: {@code Trust.of(Path.of("ca.pem"))}. */
    public static OrderClient connect(List<URI> nodes, String storefrontKey, Trust trust) {
        ApiRequests requests = new ApiRequests(storefrontKey);
        NettyLoop loop = new NettyLoop("larkspur-client", WRITE_GAP);
        try {
            return new OrderClient(loop, requests, Router.connect(loop, nodes, trust, requests));
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
    }

    /** The key names this one purchase, as a basket's id does. Every call with it gets the same order. */
    public Placement place(String customer, String key, NewOrder order) {
        Answer answer = call(customer, requests.place(customer, key, JSON.writeValueAsBytes(order)), Duration.ZERO);
        Problem problem = answer.problem();
        if (problem != null && problem.refused() && !answer.earlierTryInDoubt) {
            return new Placement.Refused(problem.code(), problem.retryAfter());
        }
        // An error does not say what became of an earlier try, unless that try's content would have met it too.
        if (problem != null
                && (problem.undecided() || (answer.earlierTryInDoubt && !CONTENT_FAULTS.contains(problem.code())))) {
            return new Placement.Undecided(problem);
        }
        HttpResponse accepted = answer.success("Can't place the order");
        return new Placement.Accepted(
                JSON.readValue(accepted.body(), Order.class),
                "true".equals(accepted.headers().get("idempotent-replayed")));
    }

    /** Empty if the customer certainly has no such order. */
    public Optional<Order> read(String customer, String id) {
        Answer answer = call(customer, requests.read(customer, id), Duration.ZERO);
        Problem problem = answer.problem();
        return problem != null && problem.code().equals("not_found") ? Optional.empty() : Optional.of(order(answer));
    }

    /** The cursor is null for the first page, and then the {@link Page#nextCursor} of the one before. */
    public Page list(String customer, int limit, @Nullable String cursor) {
        Answer answer = call(customer, requests.list(customer, limit, cursor == null ? "" : cursor), Duration.ZERO);
        return JSON.readValue(answer.success("Can't list the orders").body(), Page.class);
    }

    /** A later version as soon as there is one, or the order as it is when the time is up. */
    public Order awaitChange(Order order, Duration timeout) {
        long startNanos = System.nanoTime();
        while (true) {
            Duration left = timeout.minusNanos(System.nanoTime() - startNanos);
            boolean lastPoll = left.compareTo(LONGEST_POLL) <= 0;
            Duration wait = lastPoll ? Duration.ofMillis(left.isNegative() ? 0 : left.toMillis()) : LONGEST_POLL;
            Order now = order(call(order.customer(), requests.awaitChange(order, wait), wait));
            if (now.version() > order.version() || lastPoll) {
                return now;
            }
        }
    }

    /**
     * Follows the order until it is final or the time is up, and returns it as it is then.
     *
     * @param onChange gets each new version that is seen, on the calling thread. Changes in quick succession may come as one
     */
    public Order awaitFinal(Order order, Duration timeout, Consumer<Order> onChange) {
        long startNanos = System.nanoTime();
        Order seen = order;
        while (!seen.isFinal()) {
            Order now = awaitChange(seen, timeout.minusNanos(System.nanoTime() - startNanos));
            if (now.version() == seen.version()) {
                break;
            }
            seen = now;
            onChange.accept(seen);
        }
        return seen;
    }

    /** Calls that are under way end without a decision. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            router.close();
            loop.close();
            awaited.forEach(answer -> answer.giveUp("the client was closed"));
        }
    }

    private static Order order(Answer answer) {
        return JSON.readValue(answer.success("Can't read the order").body(), Order.class);
    }

    private Answer call(String customer, HttpRequest request, Duration wait) {
        Answer answer = new Answer();
        awaited.add(answer);
        try {
            if (closed) {
                throw new IllegalStateException("The client is closed");
            }
            // Whole seconds, since a connection keeps a queue for each distinct timeout.
            loop.execute(() -> router.send(customer, request, Router.TIMEOUT.plusSeconds(wait.toSeconds()), answer));
            answer.last.get();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            answer.giveUp("the thread was interrupted");
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        } finally {
            awaited.remove(answer);
        }
        return answer;
    }

    /** Carries a request's last try from the loop to the caller, so that none of the caller's code runs on the loop. */
    private static final class Answer implements Consumer<Try> {
        final CompletableFuture<Try> last = new CompletableFuture<>();
        volatile boolean earlierTryInDoubt;

        @Override
        public void accept(Try ended) {
            if (ended.last()) {
                last.complete(ended);
            } else if (!(ended.result() instanceof HttpClient.NotSent)) {
                earlierTryInDoubt = true;
            }
        }

        void giveUp(String cause) {
            last.complete(new Try(0, "", 0, new HttpClient.InDoubt(cause), Problem.noAnswer(cause), true));
        }

        @Nullable
        Problem problem() {
            return last.join().problem();
        }

        HttpResponse success(String what) {
            Problem problem = problem();
            if (problem != null) {
                throw new ClientException(what, problem);
            }
            return (HttpResponse) last.join().result();
        }
    }
}
