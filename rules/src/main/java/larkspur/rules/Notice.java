package larkspur.rules;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.Objects;
import larkspur.rules.v1.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * An event in memory, with the fields of an {@link Envelope}. Most go straight to services that share their sender's log, so a
 * payload is encoded only if it is stored or sent.
 */
public final class Notice {
    private final int type;
    private final ByteString subject;
    private final int replay;
    private final String traceparent;
    private final boolean reconcile;
    /** Null if it came in an envelope. */
    private final @Nullable MessageLite payload;

    private @Nullable Envelope envelope;

    public Notice(
            int type, ByteString subject, int replay, String traceparent, boolean reconcile, MessageLite payload) {
        this.reconcile = reconcile;
        this.type = type;
        this.subject = subject;
        this.replay = replay;
        this.traceparent = traceparent;
        this.payload = payload;
    }

    public Notice(Envelope envelope) {
        this.type = envelope.getType();
        this.subject = envelope.getSubject();
        this.replay = envelope.getReplay();
        this.traceparent = envelope.getTraceparent();
        this.reconcile = envelope.getReconcile();
        this.payload = null;
        this.envelope = envelope;
    }

    public int type() {
        return type;
    }

    public ByteString subject() {
        return subject;
    }

    public int replay() {
        return replay;
    }

    public String traceparent() {
        return traceparent;
    }

    public boolean reconcile() {
        return reconcile;
    }

    /** Throws {@link UnreadableException} if it can't be decoded. */
    @SuppressWarnings("unchecked") // Each type of message has a parser of its own.
    public <M extends MessageLite> M payload(Parser<M> parser) {
        return payload != null && payload.getParserForType().equals(parser)
                ? (M) payload
                : Bytes.decode(parser, envelope().getPayload());
    }

    public Envelope envelope() {
        if (envelope == null) {
            envelope = Envelope.newBuilder()
                    .setType(type)
                    .setSubject(subject)
                    .setReplay(replay)
                    .setTraceparent(traceparent)
                    .setReconcile(reconcile)
                    .setPayload(Objects.requireNonNull(payload).toByteString())
                    .build();
        }
        return envelope;
    }
}
