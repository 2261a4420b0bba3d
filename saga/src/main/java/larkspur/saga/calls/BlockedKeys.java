package larkspur.saga.calls;

import com.google.protobuf.ByteString;
import larkspur.rules.Backoff;
import org.jspecify.annotations.Nullable;

/**
 * Tells one operation's keys that a restore has forgotten the closing of from a provider that blocks without cause. Until the
 * operation has given a verdict in this term, one scout runs through its keys and the other calls back off, with no cost to their budgets.
 */
final class BlockedKeys {
    /** A scout that has not been blocked for this long has ended in another way, or has trouble of its own. */
    private static final long SCOUT_LASTS_MILLIS = 10_000;

    private boolean served;
    private boolean withoutCause;
    private @Nullable ByteString scout;
    private long scoutSeenMillis;
    private long sinceMillis;

    void decided() {
        served = true;
        withoutCause = false;
        scout = null;
    }

    /** Whether, since its last verdict, the operation has blocked a key that can't have been closed. */
    boolean isWithoutCause() {
        return withoutCause;
    }

    void foundWithoutCause() {
        withoutCause = true;
    }

    boolean isScout(ByteString subject) {
        return subject.equals(scout);
    }

    /** The subject's key was blocked, and may have been closed. Returns how long it must wait before it tries the next. */
    long waitMillis(ByteString subject, long now) {
        if (served) {
            return 0;
        }
        if (scout == null) {
            sinceMillis = now;
        }
        if (scout == null || isScout(subject) || now - scoutSeenMillis >= SCOUT_LASTS_MILLIS) {
            scout = subject;
            scoutSeenMillis = now;
            return 0;
        }
        long blockedMillis = now - sinceMillis;
        return Backoff.of(subject).nextAttemptAt(blockedMillis) - blockedMillis;
    }
}
