package larkspur.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.v1.FeedEvent;
import larkspur.outbound.Poster;
import larkspur.platform.Seal;
import larkspur.transport.Trust;

/**
 * An HTTP receiver, which gets each page of events in signed batches of CloudEvents. Each send has a virtual thread, so a slow receiver
 * holds up nothing but its shard's next page. No part of a receiver's answer is kept or shown, except its status and Retry-After.
 */
public final class WebhookSink implements Sink {
    private static final String CONTENT_TYPE = "application/cloudevents-batch+json; charset=UTF-8";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);
    private static final Duration LONGEST_RETRY_AFTER = Duration.ofMinutes(5);

    /** The batch is too large, or has an event that the receiver can't process. A 400 is not among them, since many give that for a bad signature. */
    private static final Set<Integer> REFUSALS_OF_CONTENT = Set.of(413, 422);

    /** @param status 0 if there was no answer */
    private record Answer(int status, String cause, Duration retryAfter) {
        boolean isSuccess() {
            return status / 100 == 2;
        }

        boolean mayBeForItsSize() {
            return status == 0 || status == 408 || status / 100 == 5;
        }
    }

    private final Destination destination;
    private final WebhookSigner signer;
    private final Poster poster;
    /** After this long the rest of a page is read anew, since an erasure may have changed it. */
    private final Duration longestFromMemory;
    /** When the present run of failures began, or 0. */
    private final AtomicLong failingSinceNanos = new AtomicLong();

    /**
     * The most events in a batch. A batch may fail for its size alone, by a time-out or by filling the receiver's memory, and batches are
     * largest just when a receiver has come back. So a failure halves this, and each success adds an eighth.
     */
    private final AtomicInteger mostEvents = new AtomicInteger(FeedOutbox.MOST_EVENTS);

    private volatile boolean hasAnswered;

    public WebhookSink(FeedSettings settings, Trust trust) {
        this(settings, trust, TIMEOUT);
    }

    WebhookSink(FeedSettings settings, Trust trust, Duration timeout) {
        this.destination = Destination.ofWebhook(
                HexFormat.of().formatHex(Seal.sha256(settings.brokers().getBytes(UTF_8)), 0, Long.BYTES));
        this.signer = new WebhookSigner(settings.secrets());
        this.poster = new Poster(URI.create(settings.brokers()), trust, timeout);
        this.longestFromMemory = timeout.dividedBy(10);
    }

    private WebhookSink(WebhookSink shared) {
        this.destination = shared.destination;
        this.signer = shared.signer;
        this.poster = shared.poster;
        this.longestFromMemory = shared.longestFromMemory;
    }

    @Override
    public Sink forOneShard() {
        return new WebhookSink(this);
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
        poster.close();
    }

    /** A batch whose content is refused is halved until the events at fault are found, so that only their orders wait. */
    private Outcome deliver(List<FeedEvent> events) {
        Deque<List<FeedEvent>> batches = new ArrayDeque<>(List.of(events));
        Set<ByteString> held = new HashSet<>();
        List<FeedEvent> refused = new ArrayList<>();
        List<FeedEvent> unsent = new ArrayList<>();
        Answer last = new Answer(0, "", Duration.ZERO);
        long beganNanos = System.nanoTime();
        boolean isStale = false;
        while (!batches.isEmpty()) {
            List<FeedEvent> batch = new ArrayList<>();
            batches.pop().forEach(event -> (held.contains(event.getOrder()) ? refused : batch).add(event));
            if (batch.isEmpty() || !unsent.isEmpty() || isStale) {
                unsent.addAll(batch);
                continue;
            }
            int most = mostEvents.get();
            if (batch.size() > most) {
                batches.push(batch.subList(most, batch.size()));
                batches.push(batch.subList(0, most));
                continue;
            }
            Answer answer = post(batch);
            if (answer.isSuccess()) {
                // Only after a success, so that each send gets somewhere.
                isStale = System.nanoTime() - beganNanos > longestFromMemory.toNanos();
                failingSinceNanos.set(0);
                mostEvents.updateAndGet(size -> Math.min(size + Math.ceilDiv(size, 8), FeedOutbox.MOST_EVENTS));
                continue;
            }
            last = answer;
            if (!REFUSALS_OF_CONTENT.contains(answer.status)) {
                unsent.addAll(batch);
                if (answer.mayBeForItsSize()) {
                    mostEvents.accumulateAndGet(Math.ceilDiv(batch.size(), 2), Math::min);
                }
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
        return isStale
                ? new Outcome(unsent, refused, last.cause, Duration.ZERO)
                : new Outcome(unsent, refused, last.cause, pauseAfter(last));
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
        try {
            byte[] body = batchOf(events);
            Map<String, String> headers = new HashMap<>(signer.sign(body, Instant.now()));
            headers.put("content-type", CONTENT_TYPE);
            return switch (poster.post(headers, body)) {
                case Poster.Answered(int status, Duration retryAfter, var _) ->
                    new Answer(
                            status,
                            "the receiver answered " + status
                                    + (status / 100 == 3 ? ", and redirects are not followed" : ""),
                            retryAfter.compareTo(LONGEST_RETRY_AFTER) < 0 ? retryAfter : LONGEST_RETRY_AFTER);
                case Poster.Unanswered(String cause) -> new Answer(0, "the receiver " + cause, Duration.ZERO);
            };
        } catch (RuntimeException e) {
            return new Answer(0, "the batch was not sent: " + e, Duration.ZERO);
        }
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
