package larkspur.transport;

import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongConsumer;
import larkspur.platform.Descriptors;
import larkspur.platform.MemoryBudget;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves HTTP/1.1 and HTTP/2 on one port, either in plain text or over TLS. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpServer implements AutoCloseable {
    /** The status of every request that comes in plain text to a port with TLS. */
    public static final int NEEDS_TLS = 426;

    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
    /** How many connections a full server looks at for an idle one, so that a flood of new ones stays cheap. */
    private static final int EVICTION_TRIES = 16;

    /** A full server takes one more connection for this many, to see whether it asks at a reserved path. */
    private static final int CONNECTIONS_PER_OVERFLOW = 16;

    private static final long MAX_HELD_BYTES = 128 << 20;
    /** For requests that were on their way when their caller was told to go. */
    private static final Duration NOTICE = Duration.ofMillis(250);

    private static final Duration DRAIN_POLL = Duration.ofMillis(20);

    final NettyLoop loop;
    final HttpHandler handler;
    final int maxBodyBytes;
    final @Nullable Identity identity;

    /** Null if all callers are trusted with the loop's time. */
    @Nullable
    Strangers strangers;

    /** The share of those who ask only at the {@linkplain #reserveFor reserved paths}. */
    final Strangers monitors;

    /** Tests lower it. */
    int maxConnections = Descriptors.forCallers();

    private final Duration second;
    private final SequencedSet<Caller> callers = new LinkedHashSet<>();
    /** Those of the callers that came while the server was full, oldest first. */
    private final SequencedSet<Caller> overflow = new LinkedHashSet<>();

    private final Channel listener;
    private Set<String> reservedPaths = Set.of();
    private long seconds;
    private long warnedAt = -1;
    private long heldBytes;
    private LongConsumer onHeld = _ -> {};
    private AsciiString date = AsciiString.EMPTY_STRING;
    private boolean draining;

    /**
     * Listens from any thread, and returns once the port is bound. Port 0 takes a free one.
     *
     * @throws java.io.UncheckedIOException if it can't be bound
     */
    public static HttpServer start(NettyLoop loop, InetSocketAddress address, int maxBodyBytes, HttpHandler handler) {
        return start(loop, address, null, maxBodyBytes, handler);
    }

    /** Likewise, and over TLS unless the identity is null. */
    public static HttpServer start(
            NettyLoop loop,
            InetSocketAddress address,
            @Nullable Identity identity,
            int maxBodyBytes,
            HttpHandler handler) {
        return new HttpServer(loop, address, identity, maxBodyBytes, handler, Duration.ofSeconds(1));
    }

    /** Tests shorten the second in which time limits are counted. */
    HttpServer(
            NettyLoop loop,
            InetSocketAddress address,
            @Nullable Identity identity,
            int maxBodyBytes,
            HttpHandler handler,
            Duration second) {
        this.identity = identity;
        this.loop = loop;
        this.handler = handler;
        this.maxBodyBytes = maxBodyBytes;
        this.second = second;
        this.monitors = new Strangers(loop.nanoTime());
        this.listener = Sockets.listen(loop, address, this::accept);
        loop.execute(this::sweep);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Counts half-read requests and unsent answers in the budget from now on. Call it on the loop. */
    public void countIn(MemoryBudget budget) {
        budget.count(heldBytes);
        onHeld = budget::count;
    }

    /** From now on, a connection is read slowly if need be, until a request on it is {@linkplain Exchange#vouch vouched} for. Call it on the loop. */
    public void paceStrangers() {
        strangers = new Strangers(loop.nanoTime());
    }

    /**
     * From now on, requests for these paths are answered whatever crowd is at the others: on a full server too, and from a share of the
     * loop's time of their own. Call it on the loop.
     */
    public void reserveFor(Set<String> paths) {
        reservedPaths = paths;
    }

    boolean isReserved(String path) {
        return reservedPaths.contains(path);
    }

    /** Whether the caller may ask at any path. One that came while the server was full may do so once there is room. */
    boolean hasRoomFor(Caller caller) {
        return overflow.isEmpty() || !overflow.contains(caller) || (makeRoom() && overflow.remove(caller));
    }

    /** Stops listening and closes every connection. Call it from any thread, before closing the loop. */
    @Override
    public void close() {
        loop.call(() -> {
            List.copyOf(callers).forEach(caller -> caller.channel.close());
            return listener.close();
        });
    }

    /**
     * Stops listening, tells callers to go elsewhere, and answers all that they have sent. Runs the task once every connection
     * has closed. Call it on the loop.
     */
    public void drain(Runnable done) {
        draining = true;
        List.copyOf(callers).forEach(caller -> caller.dismiss(false));
        Sockets.stopListening(
                loop,
                listener,
                () -> loop.schedule(NOTICE, () -> {
                    List.copyOf(callers).forEach(caller -> caller.dismiss(true));
                    closeIdle(done);
                }));
    }

    private void closeIdle(Runnable done) {
        List.copyOf(callers).forEach(Caller::closeIfIdle);
        if (callers.isEmpty()) {
            done.run();
        } else {
            loop.schedule(DRAIN_POLL, () -> closeIdle(done));
        }
    }

    boolean isDraining() {
        return draining;
    }

    /** Counts sweeps rather than reading a clock, so that a pause of this process is not held against its callers. */
    long seconds() {
        return seconds;
    }

    AsciiString date() {
        return date;
    }

    /** Accounts for requests that are half read and answers that are unsent. Past the limit, of the callers that hold much, the one most in arrears loses. */
    void hold(long bytes) {
        heldBytes += bytes;
        onHeld.accept(bytes);
        if (bytes > 0 && heldBytes > MAX_HELD_BYTES) {
            // Those who hold less hold under half of it together, and closing one of them would not help.
            long leastBytes = Math.max(1, heldBytes / callers.size() / 2);
            Caller worst = callers.stream()
                    .filter(caller -> caller.heldBytes() >= leastBytes)
                    .max(Comparator.comparingLong(Caller::arrearsBytes))
                    .orElseThrow();
            if (warnedAt != seconds) {
                warnedAt = seconds;
                LOG.warn(
                        "Closing {}, which ties up {} bytes. Others may follow",
                        worst.channel.remoteAddress(),
                        worst.heldBytes());
            }
            worst.outflow.abort();
        }
    }

    private void accept(Channel channel) {
        Caller caller = new Caller(this, channel);
        if (!makeRoom()) {
            if (overflow.size() > maxConnections / CONNECTIONS_PER_OVERFLOW) {
                overflow.getFirst().channel.close();
            }
            overflow.add(caller);
        }
        callers.add(caller);
        channel.closeFuture().addListener(_ -> {
            callers.remove(caller);
            overflow.remove(caller);
            hold(-caller.heldBytes());
        });
        channel.pipeline().addLast(caller);
        if (identity != null) {
            Tls.acceptIfOffered(identity.forCallers, channel);
        }
        if (strangers != null) {
            StrangersInput.install(caller, strangers);
        }
    }

    private boolean makeRoom() {
        return callers.size() - overflow.size() < maxConnections || closeOneIdle();
    }

    /** Connections that are only kept open, or opened again and again, must not shut others out. The oldest goes first. */
    private boolean closeOneIdle() {
        for (int i = 0; i < EVICTION_TRIES; i++) {
            Caller caller = callers.getFirst();
            callers.addLast(caller);
            if ((caller.isQuiet() || caller.hasNeverSpoken()) && !overflow.contains(caller)) {
                caller.closeIfIdle();
                if (!caller.channel.isOpen()) {
                    return true;
                }
            }
        }
        return false;
    }

    private void sweep() {
        seconds++;
        date = Headers.encode(DateFormatter.format(Date.from(Instant.now())));
        List.copyOf(callers).forEach(Caller::enforceTimeLimits);
        if (listener.isOpen()) {
            loop.schedule(second, this::sweep);
        }
    }
}
