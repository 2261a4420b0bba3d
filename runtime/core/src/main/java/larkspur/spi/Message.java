package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.Objects;
import larkspur.spi.v1.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * An event on its way to a service. Most go straight to services that share their sender's log, so one is put into an {@link
 * Envelope} only if it is stored or sent.
 */
public final class Message {
    /** What an event says. */
    public interface Payload {
        int type();

        /** With the subject's body, if a subscriber in another group needs that. */
        ByteString encode(Subject subject);
    }

    private final int type;
    private final Subject subject;
    private final int replay;
    private final @Nullable Payload payload;
    private @Nullable Envelope envelope;

    /** The number is that of an {@link Envelope}. */
    public Message(Subject subject, int replay, Payload payload) {
        this.type = payload.type();
        this.subject = subject;
        this.replay = replay;

        this.payload = payload;
    }

    /** @param subject the one that the envelope names */
    public Message(Subject subject, Envelope envelope) {
        subject.learn(ByteString.EMPTY, envelope.getTraceparent());
        this.type = envelope.getType();
        this.subject = subject;
        this.replay = envelope.getReplay();

        this.payload = null;
        this.envelope = envelope;
    }

    /** The same event, with another object for its subject. */
    public Message about(Subject same) {
        if (same.equals(subject)) {
            return this;
        }
        return payload == null ? new Message(same, envelope()) : new Message(same, replay, payload);
    }

    public int type() {
        return type;
    }

    public Subject subject() {
        return subject;
    }

    public int replay() {
        return replay;
    }

    /** See {@link Envelope#getSuperseded}. */
    public boolean isSuperseded() {
        return envelope != null && envelope.getSuperseded();
    }

    /** Whether its subscriber has set it aside before. */
    public boolean isRepeated() {
        return envelope != null && envelope.getSetAside();
    }

    /** For how long its subscriber has been deferring it, at this reading of the store's elapsed time. */
    public long deferredMillis(long elapsedMillis) {
        return envelope != null && envelope.hasDeferredAt() ? Math.max(0, elapsedMillis - envelope.getDeferredAt()) : 0;
    }

    /** Null if it came in an envelope. */
    public @Nullable Payload payload() {
        return payload;
    }

    /** As a subscriber keeps it. */
    public Envelope setAside() {
        return envelope().toBuilder().setSetAside(true).clearDeferredAt().build();
    }

    public Envelope envelope() {
        if (envelope == null) {
            envelope = Envelope.newBuilder()
                    .setType(type)
                    .setSubject(subject.key())
                    .setReplay(replay)
                    .setTraceparent(subject.traceparent())
                    .setPayload(Objects.requireNonNull(payload).encode(subject))
                    .build();
        }
        return envelope;
    }
}
