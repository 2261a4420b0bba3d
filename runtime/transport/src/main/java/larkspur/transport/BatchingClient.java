package larkspur.transport;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import larkspur.platform.Ticker;

/**
 * Sends the calls that follow one commit as one request, as docs/providers.md describes under Batches. Each call still ends by itself,
 * and keeps all that {@link HttpClient} promises. Use it on the loop. See journal/batches.md.
 */
public final class BatchingClient implements HttpClient {
    /** Fewer calls go by themselves. They would save next to nothing, and a proxy can tell single ones apart. */
    static final int FEWEST_CALLS = 4;

    /** Rate limiters and balancers judge whole requests. So after a refusal calls go singly for this long, and the node sees what they say of each. */
    private static final Duration PAUSE = Duration.ofSeconds(10);

    private final Http2Client client;
    private final NettyLoop loop;
    private final Ticker.Job sending;
    private final BatchLines.Writer lines = new BatchLines.Writer();

    /** Kept only while they are too few for a batch. */
    private final List<HttpRequest> requests = new ArrayList<>();

    private List<Consumer<Result>> callbacks = new ArrayList<>();
    private Headers shared = Headers.NONE;
    private Duration timeout = Duration.ZERO;
    private long openedNanos;
    private long pausedUntilNanos;
    private boolean allowed;

    public BatchingClient(Http2Client client) {
        this.client = client;
        this.loop = client.loop;
        this.sending = loop.ticker().job(Ticker.Phase.COMMIT, this::sendGathered);
        this.pausedUntilNanos = loop.nanoTime() - PAUSE.toNanos();
    }

    @Override
    public void allowBatches(boolean allow) {
        allowed = allow;
    }

    @Override
    public void send(HttpRequest request, Duration patience, Consumer<Result> callback) {
        if (!allowed || loop.recentNanos() - pausedUntilNanos < 0 || !BatchLines.takes(request)) {
            client.send(request, patience, callback);
            return;
        }
        if (!callbacks.isEmpty() && !fits(request, patience)) {
            sendGathered();
        }
        if (callbacks.isEmpty()) {
            shared = request.headers().withoutVarying();
            timeout = patience;
            openedNanos = loop.recentNanos();
            sending.request();
        }
        lines.add(request);
        callbacks.add(callback);
        if (callbacks.size() < FEWEST_CALLS) {
            requests.add(request);
        }
    }

    @Override
    public int concurrency() {
        return client.concurrency();
    }

    private boolean fits(HttpRequest request, Duration patience) {
        return callbacks.size() < BatchLines.MOST_CALLS
                && lines.hasRoom()
                && patience.equals(timeout)
                && request.headers().differsOnlyInVarying(shared);
    }

    /** The time-out runs from the first call's coming, so that no call leaves later than it would have by itself. */
    private void sendGathered() {
        List<Consumer<Result>> gathered = callbacks;
        callbacks = new ArrayList<>(2 * gathered.size());
        if (gathered.size() >= FEWEST_CALLS) {
            BatchAnswers answers = new BatchAnswers(loop, gathered, this::pause);
            client.send(lines.toRequest(shared), timeout, openedNanos, answers);
        } else {
            for (int index = 0; index < gathered.size(); index++) {
                client.send(requests.get(index), timeout, openedNanos, gathered.get(index));
            }
        }
        requests.clear();
        lines.clear();
    }

    private void pause() {
        pausedUntilNanos = loop.recentNanos() + PAUSE.toNanos();
    }
}
