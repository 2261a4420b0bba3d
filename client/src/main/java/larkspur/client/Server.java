package larkspur.client;

import java.net.URI;
import java.time.Duration;
import java.util.function.Consumer;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import larkspur.transport.Urls;

/**
 * The connection to one node, and whether the node is up. A failed request alone doesn't move traffic, which would spread an
 * overload. One that could not be sent does, and so does a probe, if the node answers nothing at all while it lasts.
 * A node that answers late is left only if it fails its own health check.
 */
final class Server {
    private static final Duration LATE = Duration.ofMillis(150);
    private static final Duration PROBE_AFTER_SILENCE = Duration.ofMillis(250);

    private static final Duration IDLE_LIFE = Duration.ofMinutes(1);

    private final NettyLoop loop;
    private final URI url;
    private final Trust trust;
    private final Patience patience = new Patience();
    private final HealthCheck health;
    private Http2Client connection;
    private int open;
    private long probedAtNanos;
    private boolean unanswered;
    private long silentSinceNanos;
    private boolean doubted;
    private boolean probing;
    private boolean down;
    private boolean answersLate;

    /** @param unproven whether it counts as down until it has answered a probe */
    Server(NettyLoop loop, String url, Trust trust, boolean unproven) {
        this.down = unproven;
        this.trust = trust;
        this.loop = loop;
        this.url = URI.create(url);
        this.connection = new Http2Client(loop, this.url, trust);
        this.health = new HealthCheck(loop, new Http2Client(loop, this.url, trust), () -> {
            if (answersLate) {
                abandonRequests();
            }
        });
        this.silentSinceNanos = loop.nanoTime();
    }

    /** Throws an {@code IllegalArgumentException} unless a server can be made of it. */
    static String checked(String url) {
        if (!Urls.isHttp(URI.create(url))) {
            throw new IllegalArgumentException(
                    "'" + url + "' is not an address like http://10.0.0.1:8080" + Urls.hint(URI.create(url)));
        }
        return url;
    }

    /** Asking has a node that is down probed again, so one that nobody wants any more is left in peace. */
    boolean usable() {
        doubted |= down;
        return !down && health.passes();
    }

    void send(HttpRequest request, Duration timeout, Consumer<HttpClient.Result> callback) {
        long sentNanos = loop.nanoTime();
        if (open++ == 0) {
            silentSinceNanos = sentNanos;
        }
        connection.send(request, timeout, result -> {
            open--;
            if (result instanceof HttpResponse) {
                endSilence();
                silentSinceNanos = loop.nanoTime();
                down = false;
                noteAnswer(silentSinceNanos - sentNanos, timeout);
            } else {
                doubted = true;
                down |= result instanceof HttpClient.NotSent && !probing;
            }
            callback.accept(result);
        });
    }

    /** A timeout above the usual one allows for the time that the request asks the node to wait. */
    private void noteAnswer(long tookNanos, Duration timeout) {
        answersLate = tookNanos > LATE.toNanos() && timeout.compareTo(Router.TIMEOUT) <= 0;
        if (answersLate) {
            health.ask();
        }
    }

    /** Probes the node if there is cause. Returns false once it has been out of use for long, and is closed. */
    boolean watch() {
        long silentNanos = loop.nanoTime() - silentSinceNanos;
        if (!probing && (doubted || (open > 0 && silentNanos > PROBE_AFTER_SILENCE.toNanos()))) {
            probe();
        } else if (open == 0 && silentNanos > IDLE_LIFE.toNanos()) {
            close();
            return false;
        }
        return true;
    }

    void close() {
        connection.close();
        health.close();
    }

    private void probe() {
        probing = true;
        unanswered = true;
        probedAtNanos = loop.nanoTime();
        Duration timeout = patience.at(probedAtNanos);
        send(HealthCheck.REQUEST, timeout, _ -> {
            probing = false;
            doubted = false;
            if (unanswered && !down) {
                down = true;
                // One that refuses the probe may be stopping, and will then answer what it holds.
                if (loop.nanoTime() - probedAtNanos >= timeout.toNanos()) {
                    loop.execute(this::abandonRequests);
                }
            }
            endSilence();
        });
    }

    private void endSilence() {
        if (unanswered) {
            unanswered = false;
            patience.note(loop.nanoTime() - probedAtNanos, loop.nanoTime());
        }
    }

    /** A machine that lost power resets no connection. Its requests can go elsewhere now, rather than when they time out. */
    private void abandonRequests() {
        Http2Client silent = connection;
        connection = new Http2Client(loop, url, trust);
        silent.close();
    }
}
