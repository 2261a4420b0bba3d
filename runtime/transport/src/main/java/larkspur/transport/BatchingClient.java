package larkspur.transport;

import java.time.Duration;

/** A client that also sends {@linkplain Batch batches}, while they are allowed and go well. Use it on the loop. See journal/batches.md. */
public final class BatchingClient extends ForwardingClient {
    /** Rate limiters and balancers judge whole requests. So after a refusal calls go singly for this long, and the node sees what they say of each. */
    private static final Duration PAUSE = Duration.ofSeconds(10);

    private final Http2Client client;
    private final NettyLoop loop;
    private final Runnable pause = this::pause;
    private long pausedUntilNanos;
    private boolean allowed;

    public BatchingClient(Http2Client client) {
        this.client = client;
        this.loop = client.loop;
        this.pausedUntilNanos = loop.nanoTime() - PAUSE.toNanos();
    }

    @Override
    protected HttpClient next() {
        return client;
    }

    @Override
    public void allowBatches(boolean allow) {
        allowed = allow;
    }

    @Override
    public boolean takesBatches() {
        return allowed && loop.recentNanos() - pausedUntilNanos >= 0;
    }

    @Override
    public void send(Batch batch, Duration timeout, Batch.Listener listener) {
        client.send(
                new HttpRequest("POST", BatchLines.PATH, "", batch.headers().with(BatchLines.TEXT), batch.lines()),
                timeout,
                batch.sinceNanos(),
                new BatchAnswers(loop, batch.paths().length, listener, pause));
    }

    private void pause() {
        pausedUntilNanos = loop.recentNanos() + PAUSE.toNanos();
    }
}
