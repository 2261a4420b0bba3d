package larkspur.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import larkspur.transport.HttpClient.NotSent;

/**
 * Decides which connections a client has, and which of them take the waiting calls. A connection is asked to flush, and takes its
 * calls from the client's queue only then.
 */
final class ConnectionPool {
    private static final Duration RECONNECT_GAP = Duration.ofMillis(50);
    /** Stays below the 128 that many servers' accept queues hold. */
    private static final int MOST_OPENING = 64;

    private final Http2Client client;
    private final Addresses addresses;
    private final StreamCap cap;
    private final Set<PooledConnection> all = new HashSet<>();
    /** Those that take calls, now or once they have room. */
    private final Set<PooledConnection> serving = new HashSet<>();
    /** Those with free streams and full buffers. A server that reads slowly is not helped by more connections. */
    private final Set<PooledConnection> congested = new HashSet<>();

    private final Queue<PooledConnection> available = new ArrayDeque<>();
    /** How many calls the connections that are about to flush have room for. */
    private long claimed;

    private int opening;
    /** Of the last connection that became ready. While that is unknown, one connection is opened at a time. */
    private int streamsPerConnection = Integer.MAX_VALUE;

    /** The same, but it outlasts a connection that fails. Until the server has said, it may speak only HTTP/1.1. */
    private int lastStreams = 1;

    private boolean pausing;
    private boolean watching;

    ConnectionPool(Http2Client client, Addresses.Resolver resolver) {
        this.client = client;
        this.cap = new StreamCap(client.second);
        this.addresses = new Addresses(client.loop, client.address, resolver, client.second, this::lookedUp);
    }

    int concurrency() {
        return Math.clamp(
                (long) Math.min(lastStreams, streamCap()) * client.limits.connections(), 1, Integer.MAX_VALUE);
    }

    int streamCap() {
        return cap.at(client.loop.recentNanos());
    }

    /** The server has closed a connection on which calls were open. */
    void lostCalls() {
        cap.lost(() -> all.stream().mapToInt(PooledConnection::openCalls).sum(), client.loop.nanoTime());
    }

    /** Finds room for the calls that wait. */
    void dispatch() {
        while (claimed < client.waitingCount()) {
            PooledConnection next = available.poll();
            if (next == null) {
                grow();
                return;
            }
            next.listed = false;
            next.claim = next.room();
            if (next.claim > 0) {
                claimed += next.claim;
                next.requestFlush();
            } else {
                list(next);
            }
        }
    }

    /** The connection is about to flush. */
    void fill(PooledConnection connection) {
        if (connection.claim > 0) {
            client.startWaiting(connection);
            unclaim(connection);
            roomChanged(connection);
        }
    }

    void roomChanged(PooledConnection connection) {
        list(connection);
        dispatch();
    }

    void ready(PooledConnection connection, int streams) {
        opening--;
        streamsPerConnection = Math.max(1, streams);
        lastStreams = streamsPerConnection;
        connection.address.reached();
        serving.add(connection);
        if (!addresses.contains(connection.address)) {
            connection.retire();
        }
        roomChanged(connection);
    }

    void retired(PooledConnection connection) {
        serving.remove(connection);
        congested.remove(connection);
        unclaim(connection);
        dispatch();
    }

    void closed(PooledConnection connection) {
        all.remove(connection);
        if (connection.listed) {
            available.remove(connection);
        }
        retired(connection);
    }

    /** The connection ended before it was ready, and the next one tries another protocol. */
    void tryAgain(PooledConnection connection) {
        opening--;
        streamsPerConnection = Integer.MAX_VALUE;
        closed(connection);
    }

    /** The connection ended before it was ready. Calls go on waiting only if another address or connection may take them. */
    void failed(PooledConnection connection, String cause) {
        connection.address.unreachable();
        if (!addresses.anyReachable()) {
            giveUp(cause);
        }
        tryAgain(connection);
    }

    /** The server at this address is there but does not serve. Calls move to another, if there is a better one. */
    void unavailable(Address address) {
        address.avoid();
        if (addresses.anyHealthy()) {
            retire(connection -> connection.address.equals(address));
        }
    }

    void abortAll(String cause) {
        List.copyOf(all).forEach(connection -> connection.abort(cause));
    }

    private void list(PooledConnection connection) {
        if (connection.isCongested()) {
            congested.add(connection);
            return;
        }
        if (!congested.isEmpty()) {
            congested.remove(connection);
        }
        if (!connection.listed && connection.claim == 0 && connection.room() > 0) {
            connection.listed = true;
            available.add(connection);
        }
    }

    private void unclaim(PooledConnection connection) {
        claimed -= connection.claim;
        connection.claim = 0;
    }

    private void grow() {
        if (pausing || !congested.isEmpty()) {
            return;
        }
        if (!watching) {
            // After a quiet time the addresses may be anybody's, so the first connection waits for the look-up.
            if (addresses.refresh()) {
                return;
            }
            watching = true;
            client.loop.schedule(client.second, this::watch);
        }
        while (!pausing
                && claimed + (long) opening * Math.min(streamsPerConnection, streamCap()) < client.waitingCount()
                && opening < MOST_OPENING
                && all.size() < client.limits.connections()) {
            PooledConnection connection = new PooledConnection(client, this, addresses.next());
            all.add(connection);
            opening++;
            connection.open();
        }
    }

    private void giveUp(String cause) {
        if (!pausing) {
            pausing = true;
            client.loop.schedule(RECONNECT_GAP, () -> {
                pausing = false;
                dispatch();
            });
        }
        if (serving.isEmpty()) {
            client.failWaiting(new NotSent(cause));
        }
    }

    private void watch() {
        watching = !all.isEmpty();
        if (watching) {
            addresses.refresh();
            client.loop.schedule(client.second, this::watch);
        }
    }

    private void lookedUp() {
        if (addresses.isEmpty()) {
            giveUp("can't connect to " + client.authority + ": unknown host " + client.address.getHostString());
        }
        retire(connection -> !addresses.contains(connection.address));
        dispatch();
    }

    private void retire(Predicate<PooledConnection> which) {
        serving.stream().filter(which).toList().forEach(PooledConnection::retire);
    }
}
