package larkspur.spi;

import com.google.protobuf.ByteString;

/**
 * What events and calls are about, such as an order. Besides its key it has a body and a trace, which never change. They are
 * logged once while the subject is open, however many services and calls use them.
 */
public class Subject {
    private final ByteString key;
    private ByteString body = ByteString.EMPTY;
    private String traceparent = "";
    private int bodyBytes;

    /** @param key a leader finds the subjects in its memory by the last four bytes, so few should share those */
    public Subject(ByteString key) {
        this.key = key;
    }

    public final ByteString key() {
        return key;
    }

    /** Empty until a row or an event that has it has been read. */
    public final ByteString body() {
        return body;
    }

    /** The body's size, without fetching the body from memory. */
    public final int bodyBytes() {
        return bodyBytes;
    }

    /** The W3C trace that it belongs to, or "". */
    public final String traceparent() {
        return traceparent;
    }

    /** Takes whichever of the two it lacks. They are facts, so a transaction that fails need not take them back. */
    public final void learn(ByteString knownBody, String knownTraceparent) {
        if (bodyBytes == 0) {
            body = knownBody;
            bodyBytes = knownBody.size();
        }
        if (traceparent.isEmpty()) {
            traceparent = knownTraceparent;
        }
    }
}
