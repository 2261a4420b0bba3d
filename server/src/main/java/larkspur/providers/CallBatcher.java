package larkspur.providers;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static larkspur.events.JsonBuffer.fragment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import larkspur.api.Times;
import larkspur.engine.calls.Provider.Answer;
import larkspur.engine.fence.Origin;
import larkspur.events.CallRequest;
import larkspur.events.JsonBuffer;
import larkspur.events.Operation;
import larkspur.events.OrderRef;
import larkspur.platform.Loop;
import larkspur.platform.Ticker;
import larkspur.spi.Call;
import larkspur.spi.Subject;
import larkspur.spi.TraceContext;
import larkspur.transport.Batch;
import larkspur.transport.HttpClient;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the calls to one region that follow one commit, and writes them straight into the lines of a {@link Batch}. A call in flight
 * then has no request and no callback of its own in any layer below, which each collection would have to copy. For the loop's thread.
 * See journal/batches.md.
 */
final class CallBatcher {
    /** Fewer calls go by themselves. They would save next to nothing, and a proxy can tell single ones apart. */
    static final int FEWEST_CALLS = 4;

    /** With one more call a batch still fits one write, and is far under the largest single call. */
    private static final int FULL_BYTES = 48 << 10;

    /** Of a basket as it is stored. Its JSON is a few times as large. */
    static final int LARGEST_BASKET_BYTES = 2 << 10;

    /** Calls gather for one turn of the loop. Only a longer wait is taken off a single call's time-out, since each distinct one has a timer. */
    private static final Duration USUAL_WAIT = Duration.ofMillis(20);

    private static final byte[] KEY = fragment(" idempotency-key=");
    private static final byte[] EXECUTE_BEFORE = fragment(" execute-before=");
    private static final byte[] TRACEPARENT = fragment(" traceparent=");

    private record Gathered(Subject order, Call call, Consumer<Answer> callback) {}

    private final HttpProvider provider;
    private final HttpClient region;
    private final Loop loop;
    private final Ticker.Job sending;
    private final JsonBuffer lines = new JsonBuffer();
    private final CallBodies bodies;
    private final Times times = new Times();

    /** A new list for each batch, since a store into an old object costs the collector's barrier. */
    private List<Gathered> gathered = new ArrayList<>();

    private Origin origin = new Origin("", "");
    private Duration timeout = Duration.ZERO;
    private long sinceNanos;

    CallBatcher(HttpProvider provider, HttpClient region, Loop loop, Ticker ticker, IntSupplier clusterVersion) {
        this.provider = provider;
        this.region = region;
        this.loop = loop;
        this.sending = ticker.job(Ticker.Phase.COMMIT, this::sendGathered);
        this.bodies = new CallBodies(lines, clusterVersion);
    }

    /** Returns false if the call must go by itself. */
    boolean add(Subject order, Call call, Origin from, Duration patience, Consumer<Answer> callback) {
        boolean joins = !gathered.isEmpty() && from.equals(origin) && patience.equals(timeout);
        if (!fitsALine(order, call) || !(joins || region.takesBatches())) {
            return false;
        }
        if (!joins || gathered.size() == Batch.MOST_CALLS || lines.size() >= FULL_BYTES) {
            sendGathered();
            origin = from;
            timeout = patience;
            sinceNanos = loop.recentNanos();
            sending.request();
        }
        gathered.add(new Gathered(order, call, callback));
        write(order, call);
        return true;
    }

    /**
     * A key that an earlier release has spelt may have blanks. A sampled order's calls get spans, and a trace's state may have blanks too.
     * An amended call may have to be held back by itself.
     */
    private static boolean fitsALine(Subject order, Call call) {
        String trace = order.traceparent();
        return order.bodyBytes() <= LARGEST_BASKET_BYTES
                && !CallRequest.in(call).isAmended()
                && (call.key().isFirst()
                        || call.key().text("", call.operation()).chars().allMatch(each -> each > ' '))
                && (trace.isEmpty()
                        || (!TraceContext.isSampled(trace)
                                && TraceContext.stateIn(trace).isEmpty()));
    }

    private void write(Subject order, Call call) {
        byte[] id = new OrderRef(order.key()).idAscii();
        Operation operation = Operation.of(call);
        lines.raw(operation.word().getBytes(US_ASCII)).raw(KEY).raw(KeySpeller.spell(call.key(), id, operation));
        long lastMillis = HttpProvider.executeBefore(call);
        if (lastMillis != 0) {
            lines.raw(EXECUTE_BEFORE).raw(times.ascii(lastMillis));
        }
        if (!order.traceparent().isEmpty()) {
            lines.raw(TRACEPARENT).raw(order.traceparent().getBytes(US_ASCII));
        }
        lines.raw(' ');
        bodies.append(order, id, call);
        lines.raw('\n');
    }

    /** The time-out runs from the first call's coming, so that no call leaves later than it would have by itself. */
    private void sendGathered() {
        if (gathered.isEmpty()) {
            return;
        }
        if (gathered.size() >= FEWEST_CALLS && region.takesBatches()) {
            Sent sent = new Sent();
            region.send(
                    new Batch(provider.sharedHeadersOf(origin), sent.paths, lines.toByteArray(), sinceNanos),
                    timeout,
                    sent);
        } else {
            long waitedNanos = loop.recentNanos() - sinceNanos;
            Duration left = waitedNanos < USUAL_WAIT.toNanos() ? timeout : timeout.minusNanos(waitedNanos);
            gathered.forEach(each -> provider.sendAlone(each.order, each.call, origin, left, each.callback));
        }
        gathered = new ArrayList<>(2 * gathered.size());
        lines.clear();
    }

    /**
     * A batch stays open for as long as its slowest call, so it lets go of each order that has had its answer. It checks no type, since that
     * would fetch from memory an order and a call which a verdict doesn't need.
     */
    private final class Sent implements Batch.Listener {
        private final String[] paths = new String[gathered.size()];
        private final @Nullable Subject[] orders = new Subject[gathered.size()];
        private final @Nullable Call[] calls = new Call[gathered.size()];

        @SuppressWarnings("unchecked") // It is given only such callbacks.
        private final @Nullable Consumer<Answer>[] callbacks = (Consumer<Answer>[]) new Consumer<?>[gathered.size()];

        Sent() {
            for (int index = 0; index < orders.length; index++) {
                Gathered each = gathered.get(index);
                paths[index] = HttpProvider.pathOf(each.call);
                orders[index] = each.order;
                calls[index] = each.call;
                callbacks[index] = each.callback;
            }
        }

        @Override
        public void ended(int index, HttpClient.Result result) {
            Answer answer = provider.answerTo(paths[index], orderAt(index), callAt(index), result);
            Consumer<Answer> callback = Objects.requireNonNull(callbacks[index]);
            orders[index] = null;
            calls[index] = null;
            callbacks[index] = null;
            callback.accept(answer);
        }

        private Subject orderAt(int index) {
            Subject order = orders[index];
            if (order == null) {
                throw endedTwice();
            }
            return order;
        }

        private Call callAt(int index) {
            Call call = calls[index];
            if (call == null) {
                throw endedTwice();
            }
            return call;
        }

        private static IllegalStateException endedTwice() {
            return new IllegalStateException("a call has ended twice");
        }
    }
}
