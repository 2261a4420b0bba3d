package larkspur.simulation;

import java.time.Duration;
import java.util.Iterator;
import java.util.Objects;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/** A request that reaches a node when the script says, and whose caller hangs up only if the script says. */
final class HeldRequest implements Exchange {
    private final World world;
    private final Wire.Server server;
    private final HttpRequest request;
    private Runnable onAbandoned = () -> {};
    private @Nullable HttpResponse response;

    HeldRequest(World world, int node, HttpRequest request) {
        this.world = world;
        this.server = world.fleet.server(node);
        this.request = request;
    }

    HeldRequest arrive() {
        server.loop().execute(() -> server.handler().handle(this));
        return this;
    }

    /** As on a socket, the node learns of it after it has read the request. */
    void hangUp() {
        server.loop().execute(() -> onAbandoned.run());
    }

    HttpResponse awaitResponse(Duration atMost) {
        world.simulation.runUntil(() -> response != null, atMost);
        return Objects.requireNonNull(response);
    }

    @Override
    public HttpRequest request() {
        return request;
    }

    @Override
    public void respond(HttpResponse given) {
        response = given;
    }

    @Override
    public void stream(int status, Headers headers, Iterator<byte[]> chunks) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onAbandoned(Runnable task) {
        onAbandoned = task;
    }

    @Override
    public void closeConnection() {
        throw new UnsupportedOperationException();
    }
}
