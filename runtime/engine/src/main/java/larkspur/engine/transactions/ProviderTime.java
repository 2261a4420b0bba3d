package larkspur.engine.transactions;

import com.google.protobuf.ByteString;

/** The time by the clock that sets a subject's expiries. A provider may have several, and a node has to ask for their time. */
public interface ProviderTime {
    long millis(ByteString subject);

    /** No subject's time is later, once it is checked. */
    default long latestMillis() {
        return Long.MAX_VALUE;
    }

    /** Whether that provider has answered this node. Until then the time is an estimate. An answered look-up makes this true for good. */
    default boolean isChecked(ByteString subject) {
        return true;
    }

    /** Whether the time, or its estimate, comes from any provider, and not from the node's own clock. */
    default boolean isHeard(ByteString subject) {
        return isChecked(subject);
    }
}
