package larkspur.transport;

import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves HTTP/1.1 and cleartext HTTP/2 on one port. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
    private static final int MAX_CONNECTIONS = 20_000;
    private static final long MAX_HELD_BYTES = 128 << 20;

    final NettyLoop loop;
    final HttpHandler handler;
    final int maxBodyBytes;

    private final Duration second;
    private final Set<Caller> callers = new HashSet<>();
    private final Channel listener;
    private long seconds;
    private long heldBytes;
    private String date = "";

    /**
     * Listens from any thread, and returns once the port is bound. Port 0 takes a free one.
     *
     * @throws java.io.UncheckedIOException if it can't be bound
     */
    public static HttpServer start(NettyLoop loop, InetSocketAddress address, int maxBodyBytes, HttpHandler handler) {
        return new HttpServer(loop, address, maxBodyBytes, handler, Duration.ofSeconds(1));
    }

    /** Tests shorten the second in which time limits are counted. */
    HttpServer(NettyLoop loop, InetSocketAddress address, int maxBodyBytes, HttpHandler handler, Duration second) {
        this.loop = loop;
        this.handler = handler;
        this.maxBodyBytes = maxBodyBytes;
        this.second = second;
        this.listener = Sockets.listen(loop, address, this::accept);
        loop.execute(this::sweep);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Stops listening and closes every connection. Call it from any thread, before closing the loop. */
    @Override
    public void close() {
        loop.call(() -> {
            List.copyOf(callers).forEach(caller -> caller.channel.close());
            return listener.close();
        });
    }

    /** Counts sweeps rather than reading a clock, so that a pause of this process is not held against its callers. */
    long seconds() {
        return seconds;
    }

    String date() {
        return date;
    }

    /** Accounts for requests that are half read and answers that are unsent. Past the limit the largest holder loses. */
    void hold(long bytes) {
        heldBytes += bytes;
        if (bytes > 0 && heldBytes > MAX_HELD_BYTES) {
            Caller largest = Collections.max(callers, Comparator.comparingLong(Caller::heldBytes));
            LOG.warn("Closing {}, which ties up {} bytes", largest.channel.remoteAddress(), largest.heldBytes());
            largest.outflow.abort();
        }
    }

    private void accept(Channel channel) {
        if (callers.size() >= MAX_CONNECTIONS) {
            channel.close();
            return;
        }
        Caller caller = new Caller(this, channel);
        callers.add(caller);
        channel.closeFuture().addListener(_ -> {
            callers.remove(caller);
            heldBytes -= caller.heldBytes();
        });
        channel.pipeline().addLast(caller);
    }

    private void sweep() {
        seconds++;
        date = DateFormatter.format(Date.from(Instant.now()));
        List.copyOf(callers).forEach(Caller::enforceTimeLimits);
        if (listener.isOpen()) {
            loop.schedule(second, this::sweep);
        }
    }
}
