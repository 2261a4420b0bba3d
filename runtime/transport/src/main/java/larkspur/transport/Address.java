package larkspur.transport;

import java.net.InetSocketAddress;
import java.time.Duration;

/** One address of a server, and what its connections have shown of it. All of that expires, as servers get replaced. */
final class Address {
    /** Longer than it takes to find another address silent, so that trying all of them comes to an end. */
    private static final int AVOID_SECONDS = 10;
    /** Finding out again costs two short connections. */
    private static final int REMEMBER_SECONDS = 60;
    /** People set round limits, so one such GOAWAY is taken for a limit. Any other count must come twice in a row. */
    private static final int ROUND_REQUESTS = 100;

    /** What to speak on a connection for which TLS has not settled it. */
    enum Protocol {
        /** Its preface has no effect on a server of HTTP/1.1. */
        TRY_HTTP2,
        HTTP2,
        /** A request without effect goes first, since a server that hung up on HTTP/2 may simply be down. */
        TRY_HTTP1,
        HTTP1
    }

    final InetSocketAddress socket;

    private final NettyLoop loop;
    private final Duration second;
    private Protocol protocol = Protocol.TRY_HTTP2;
    private long http1UntilNanos;
    private long avoidUntilNanos;
    private long unreachableUntilNanos;
    private int requestsAtGoAway;
    private long limitUntilNanos;

    Address(NettyLoop loop, InetSocketAddress socket, Duration second) {
        this.loop = loop;
        this.socket = socket;
        this.second = second;
        this.avoidUntilNanos = loop.nanoTime();
        this.unreachableUntilNanos = loop.nanoTime();
        this.limitUntilNanos = loop.nanoTime();
    }

    boolean isHealthy() {
        return hasPassed(avoidUntilNanos);
    }

    void avoid() {
        avoidUntilNanos = after(AVOID_SECONDS);
    }

    /** One that answers with errors is still better than one that takes no connection, as the errors may be one order's. */
    boolean isReachable() {
        return hasPassed(unreachableUntilNanos);
    }

    void unreachable() {
        avoid();
        unreachableUntilNanos = avoidUntilNanos;
    }

    void reached() {
        unreachableUntilNanos = loop.nanoTime();
    }

    Protocol protocol() {
        return protocol == Protocol.HTTP1 && hasPassed(http1UntilNanos) ? Protocol.TRY_HTTP2 : protocol;
    }

    void speaks(Protocol found) {
        protocol = found;
        http1UntilNanos = after(REMEMBER_SECONDS);
    }

    /** The server took so many requests on one connection, and then sent it away. */
    void wentAwayAfter(int requests) {
        if (requests > 0) {
            boolean isLimit = requests == requestsAtGoAway || requests % ROUND_REQUESTS == 0;
            limitUntilNanos = after(isLimit ? REMEMBER_SECONDS : 0);
            requestsAtGoAway = requests;
        }
    }

    /** A connection that stops here loses no calls by crossing the server's GOAWAY. */
    int requestsPerConnection() {
        return hasPassed(limitUntilNanos) ? Integer.MAX_VALUE : requestsAtGoAway;
    }

    private long after(int seconds) {
        return loop.nanoTime() + seconds * second.toNanos();
    }

    private boolean hasPassed(long nanos) {
        return loop.nanoTime() - nanos >= 0;
    }
}
