package larkspur.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import larkspur.intake.v1.FeedEvent;
import larkspur.platform.Seal;
import larkspur.transport.Trust;
import larkspur.transport.Urls;

/**
 * An HTTP receiver, which gets each page of events as one signed batch of CloudEvents. Each send has a virtual thread, so a slow receiver
 * holds up nothing but its shard's next page. No part of a receiver's answer is kept or shown, except its status and Retry-After.
 */
public final class WebhookSink implements Sink {
    private static final String CONTENT_TYPE = "application/cloudevents-batch+json; charset=UTF-8";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);
    private static final Duration LONGEST_RETRY_AFTER = Duration.ofMinutes(5);

    /** The batch is too large, or has an event that the receiver can't process. A 400 is not among them, since many give that for a bad signature. */
    private static final Set<Integer> REFUSALS_OF_CONTENT = Set.of(413, 422);

    /** @param status 0 if there was no answer */
    private record Answer(int status, String cause, Duration retryAfter) {
        boolean isSuccess() {
            return status / 100 == 2;
        }
    }

    private final URI url;
    private final Destination destination;
    private final WebhookSigner signer;
    private final HttpClient client;
    private final Duration timeout;
    /** When the present run of failures began, or 0. */
    private final AtomicLong failingSinceNanos = new AtomicLong();

    private volatile boolean hasAnswered;

    public WebhookSink(FeedSettings settings, Trust trust) {
        this(settings, trust, TIMEOUT);
    }

    WebhookSink(FeedSettings settings, Trust trust, Duration timeout) {
        this.url = Urls.forJdk(URI.create(settings.brokers()));
        this.destination = Destination.ofWebhook(
                HexFormat.of().formatHex(Seal.sha256(settings.brokers().getBytes(UTF_8)), 0, Long.BYTES));
        this.signer = new WebhookSigner(settings.secrets());
        this.timeout = timeout;
        this.client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NEVER)
                .connectTimeout(CONNECT_TIMEOUT)
                .sslContext(trust.jdkContext())
                .build();
    }

    /** Posts an empty batch, until the receiver has taken one. */
    @Override
    public void locate(Consumer<Destination> then, Consumer<String> onFailure) {
        if (hasAnswered) {
            then.accept(destination);
            return;
        }
        Thread.ofVirtual().name("webhook").start(() -> {
            Answer answer = post(List.of());
            hasAnswered = answer.isSuccess();
            if (answer.isSuccess()) {
                then.accept(destination);
            } else {
                onFailure.accept(answer.cause);
            }
        });
    }

    @Override
    public boolean keepsOrder() {
        return true;
    }

    @Override
    public void send(String cluster, List<FeedEvent> events, Consumer<Outcome> then) {
        Thread.ofVirtual().name("webhook").start(() -> then.accept(deliver(events)));
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    /** A batch whose content is refused is halved until the events at fault are found, so that only their orders wait. */
    private Outcome deliver(List<FeedEvent> events) {
        Deque<List<FeedEvent>> batches = new ArrayDeque<>(List.of(events));
        Set<ByteString> held = new HashSet<>();
        List<FeedEvent> refused = new ArrayList<>();
        List<FeedEvent> unsent = new ArrayList<>();
        Answer last = new Answer(0, "", Duration.ZERO);
        while (!batches.isEmpty()) {
            List<FeedEvent> batch = new ArrayList<>();
            batches.pop().forEach(event -> (held.contains(event.getOrder()) ? refused : batch).add(event));
            if (batch.isEmpty() || !unsent.isEmpty()) {
                unsent.addAll(batch);
                continue;
            }
            Answer answer = post(batch);
            if (answer.isSuccess()) {
                continue;
            }
            last = answer;
            if (!REFUSALS_OF_CONTENT.contains(answer.status)) {
                unsent.addAll(batch);
            } else if (batch.size() == 1) {
                refused.addAll(batch);
                held.add(batch.getFirst().getOrder());
            } else {
                batches.push(batch.subList(batch.size() / 2, batch.size()));
                batches.push(batch.subList(0, batch.size() / 2));
            }
        }
        if (unsent.isEmpty()) {
            failingSinceNanos.set(0);
            return new Outcome(unsent, refused, last.cause);
        }
        return new Outcome(unsent, refused, last.cause, pauseAfter(last));
    }

    /** It grows with the outage, and differs between shards so that they don't return together. */
    private Duration pauseAfter(Answer answer) {
        long now = System.nanoTime();
        long since = failingSinceNanos.updateAndGet(before -> before == 0 ? now : before);
        long nanos = Math.clamp((now - since) / 4, Outcome.USUAL_PAUSE.toNanos(), LONGEST_PAUSE.toNanos());
        return Duration.ofNanos(ThreadLocalRandom.current().nextLong(nanos / 2, nanos))
                .plus(answer.retryAfter);
    }

    private Answer post(List<FeedEvent> events) {
        CompletableFuture<HttpResponse<Void>> pending = new CompletableFuture<>();
        try {
            byte[] body = batchOf(events);
            HttpRequest.Builder request = HttpRequest.newBuilder(url)
                    .header("content-type", CONTENT_TYPE)
                    .header("user-agent", "Larkspur")
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body));
            signer.sign(request, body, Instant.now());
            pending = client.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding());
            return answerOf(pending.get(timeout.toNanos(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException _) {
            pending.cancel(true);
            return new Answer(0, "the receiver did not answer in " + timeout.toSeconds() + " s", Duration.ZERO);
        } catch (ExecutionException e) {
            // The message of a protocol's error would quote whatever the other end has sent.
            Throwable cause = e.getCause();
            String detail = cause instanceof SSLException
                    ? cause.getMessage()
                    : cause == null ? "" : cause.getClass().getSimpleName();
            return new Answer(
                    0, "the receiver at " + url.getAuthority() + " can't be reached: " + detail, Duration.ZERO);
        } catch (InterruptedException | RuntimeException e) {
            return new Answer(0, "the batch was not sent: " + e, Duration.ZERO);
        }
    }

    private static Answer answerOf(HttpResponse<Void> response) {
        int status = response.statusCode();
        long seconds = response.headers()
                .firstValue("retry-after")
                .filter(text -> text.matches("\\d{1,9}"))
                .map(Long::parseLong)
                .orElse(0L);
        return new Answer(
                status,
                "the receiver answered " + status + (status / 100 == 3 ? ", and redirects are not followed" : ""),
                Duration.ofSeconds(Math.min(seconds, LONGEST_RETRY_AFTER.toSeconds())));
    }

    private static byte[] batchOf(List<FeedEvent> events) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.write('[');
        for (FeedEvent event : events) {
            if (body.size() > 1) {
                body.write(',');
            }
            body.writeBytes(CloudEvents.write(event));
        }
        body.write(']');
        return body.toByteArray();
    }
}
