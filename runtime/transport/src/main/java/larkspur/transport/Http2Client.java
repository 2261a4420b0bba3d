package larkspur.transport;

import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client of one server, with TLS if its URL says {@code https}. It speaks HTTP/2, or HTTP/1.1 to a server that has nothing else, over
 * a {@link ConnectionPool} that connects when there is something to send.
 *
 * <p>A request waits in a queue until the flush that sends it. Whatever fails there has not been written, which is what makes
 * {@link HttpClient.NotSent} certain, and the last look at its deadline comes just before the system call.
 */
public final class Http2Client implements HttpClient, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Http2Client.class);
    private static final Duration WARNING_GAP = Duration.ofMinutes(1);
    /** The objects that make up a waiting call, besides its headers and body. */
    private static final int CALL_OVERHEAD_BYTES = 256;

    private static final NotSent TIMED_OUT = new NotSent("timed out before it could be sent");
    private static final NotSent CLOSED = new NotSent("the client is closed");

    final NettyLoop loop;
    final String authority;
    final String basePath;
    final Duration second;
    final int lastStreamId;

    final InetSocketAddress address;
    final @Nullable SslContext tls;
    final PresentedChains presented;

    final ClientLimits limits;
    final AnswerBudget answers;

    private final Deadlines deadlines;
    /** May also hold calls that have timed out behind the first. */
    private final ArrayDeque<Call> waiting = new ArrayDeque<>();

    private final ConnectionPool pool;
    private int waitingCount;
    private long waitingBytes;
    private long nextWarningNanos;
    private boolean closed;
    private int openCalls;
    private boolean closesWhenIdle;

    /** May be made on any thread. A path in the URL goes before each request's. */
    public Http2Client(NettyLoop loop, URI baseUrl) {
        this(loop, baseUrl, Trust.SYSTEM);
    }

    public Http2Client(NettyLoop loop, URI baseUrl, Trust trust) {
        this(loop, baseUrl, trust, ClientLimits.DEFAULT);
    }

    public Http2Client(NettyLoop loop, URI baseUrl, Trust trust, ClientLimits limits) {
        this(loop, baseUrl, trust, limits, InetAddress::getAllByName, Duration.ofSeconds(1), Integer.MAX_VALUE - 2);
    }

    /** Tests shorten the second in which silence is counted, and run out of stream ids sooner. */
    Http2Client(NettyLoop loop, URI baseUrl, Trust trust, Duration second, int lastStreamId) {
        this(loop, baseUrl, trust, ClientLimits.DEFAULT, InetAddress::getAllByName, second, lastStreamId);
    }

    Http2Client(
            NettyLoop loop,
            URI baseUrl,
            Trust trust,
            ClientLimits limits,
            Addresses.Resolver resolver,
            Duration second,
            int lastStreamId) {
        if (!Urls.isHttp(baseUrl)) {
            throw new IllegalArgumentException("Expected a URL like http://host:port, not " + baseUrl);
        }
        this.loop = loop;
        this.address = InetSocketAddress.createUnresolved(baseUrl.getHost(), Urls.port(baseUrl));
        this.tls = Urls.hasTls(baseUrl) ? trust.context() : null;
        this.presented = trust.presented();
        this.authority = Sockets.name(address);
        this.basePath = baseUrl.getRawPath().replaceFirst("/+$", "");
        this.second = second;
        this.lastStreamId = lastStreamId;
        this.deadlines = new Deadlines(loop, this::expire);
        this.limits = limits;
        this.answers = new AnswerBudget(limits);
        this.pool = new ConnectionPool(this, resolver);
        this.nextWarningNanos = loop.nanoTime();
    }

    @Override
    public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
        send(request, timeout, loop.recentNanos(), callback);
    }

    /** For a request whose time-out has been running since that reading of the loop's clock. */
    void send(HttpRequest request, Duration timeout, long sinceNanos, Consumer<Result> callback) {
        int bytes = CALL_OVERHEAD_BYTES + request.headers().weightBytes() + request.body().length;
        if (closed || waitingBytes + bytes > limits.waitingBytes()) {
            NotSent refusal = closed
                    ? CLOSED
                    : new NotSent("the requests waiting to be sent would exceed " + limits.waitingBytes() + " bytes");
            loop.execute(() -> callback.accept(refusal));
            return;
        }
        Call call = new Call(sinceNanos + timeout.toNanos(), callback);
        call.request = request;
        waiting.add(call);
        openCalls++;
        waitingCount++;
        call.heldBytes = bytes;
        waitingBytes += bytes;
        deadlines.add(call, timeout);
        pool.dispatch();
    }

    @Override
    public int concurrency() {
        return pool.concurrency();
    }

    /** Closes the client as soon as it has no open call. Call it on the loop. */
    public void closeWhenIdle() {
        closesWhenIdle = true;
        if (openCalls == 0) {
            loop.execute(this::closeOnLoop);
        }
    }

    /** Fails every open call. Call it from any thread, before closing the loop. */
    @Override
    public void close() {
        loop.call(() -> {
            closeOnLoop();
            return this;
        });
    }

    private void closeOnLoop() {
        closed = true;
        presented.forget(this);
        failWaiting(CLOSED);
        pool.abortAll("the client was closed");
    }

    boolean isClosed() {
        return closed;
    }

    int waitingCount() {
        return waitingCount;
    }

    /** Called just before the connection flushes. */
    void startWaiting(PooledConnection connection) {
        long now = loop.nanoTime();
        while (!waiting.isEmpty() && connection.room() > 0) {
            Call call = waiting.element();
            HttpRequest request = endWait(call);
            if (call.deadlineNanos - now > 0) {
                connection.start(call, request);
            } else {
                Deadlines.remove(call);
                loop.execute(() -> finish(call, TIMED_OUT));
            }
        }
    }

    void warnOfTls(String trouble) {
        warnOfSetting("No TLS with " + authority + ": " + trouble);
    }

    /** To callers this is one more outage, which they wait out in silence. But it ends only when somebody mends a setting. */
    private void warnOfSetting(String warning) {
        if (loop.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = loop.nanoTime() + WARNING_GAP.toNanos();
            LOG.warn("{}", warning);
        }
    }

    void finish(Call call, Result result) {
        Deadlines.remove(call);
        answers.release(call);
        if (result instanceof HttpResponse response && response.status() == 401) {
            warnOfSetting(authority + " answers 401: the key that it demands is missing or wrong");
        }
        loop.guard(() -> call.callback.accept(result));
        if (--openCalls == 0 && closesWhenIdle) {
            closeWhenIdle();
        }
    }

    void failWaiting(NotSent failure) {
        List<Call> calls = new ArrayList<>();
        while (!waiting.isEmpty()) {
            calls.add(waiting.element());
            endWait(waiting.element());
        }
        calls.forEach(call -> finish(call, failure));
    }

    private HttpRequest endWait(Call call) {
        waitingCount--;
        waitingBytes -= call.heldBytes;
        call.heldBytes = 0;
        HttpRequest request = Objects.requireNonNull(call.request);
        call.request = null;
        while (!waiting.isEmpty() && waiting.element().request == null) {
            waiting.remove();
        }
        return request;
    }

    private void expire(Call call) {
        if (call.connection == null) {
            endWait(call);
            finish(call, TIMED_OUT);
        } else {
            call.connection.timeOut(call);
        }
    }
}
