package larkspur.transport;

import java.util.Optional;

/** Settings that two nodes compare before they connect. Unlike a fingerprint, they may differ in ways that do no harm. */
public interface Terms {
    /** What the other node is told. It is not secret. */
    String text();

    /** Why this node can't work with one that has told it this. The text is not yet authenticated, so don't quote it. */
    Optional<String> objectionTo(String text);
}
