package larkspur.providers;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * When a region's latest requests were sent, and which got through. A rate limiter that is at its limit refuses whatever comes right
 * behind a request that it has passed. Failures that are random, or some orders' own, strike those no more often than others.
 */
final class Spacing {
    private static final int REMEMBERED = 2048;

    /** Less than the pause between a look-up and its call, so that an order that keeps failing is no evidence. */
    private static final long RIGHT_BEHIND_NANOS = 50_000_000;

    /** The network can pull two requests apart, so one that did pass outweighs only this many that should have. */
    private static final int WEIGHT_OF_A_PASS = 4;

    enum Fate {
        PASSED,
        REFUSED,
        /** A look-up's refusal may be the provider's own, so look-ups count only for what comes behind them. */
        LOOKED_UP,
        UNCLEAR
    }

    /** A call, seen from the latest request before it that passed. */
    private record Follower(long gapNanos, int between, boolean passed) {}

    private final long[] sentAt = new long[REMEMBERED];
    private final Fate[] fates = new Fate[REMEMBERED];
    private long sent;

    /** Returns the request's number. */
    long add(Fate fate, long now) {
        sentAt[indexOf(sent)] = now;
        // Storing a reference costs the collector's barrier, and nearly always the same one is there.
        if (fates[indexOf(sent)] != fate) {
            fates[indexOf(sent)] = fate;
        }
        return sent++;
    }

    void change(long number, Fate fate) {
        if (sent - number <= REMEMBERED) {
            fates[indexOf(number)] = fate;
        }
    }

    /** By how many the passes right behind another fall short of the usual share, up to that request. Chance gives n once in e^n times. */
    double missingPasses(long since, long last) {
        List<Follower> followers = followers(since, last);
        double usual = (double) followers.stream().filter(Follower::passed).count() / Math.max(1, followers.size());
        followers.sort(Comparator.comparingLong(Follower::gapNanos));
        double missing = 0;
        double most = 0;
        for (Follower follower : followers) {
            // One burst that fails as a whole must not pass for many observations.
            if (follower.gapNanos < RIGHT_BEHIND_NANOS && follower.between * usual < 1) {
                missing += usual - (follower.passed ? WEIGHT_OF_A_PASS : 0);
                most = Math.max(most, missing);
            }
        }
        return most;
    }

    private List<Follower> followers(long since, long last) {
        List<Follower> followers = new ArrayList<>();
        long lastPassed = -1;
        int between = 0;
        for (long number = Math.max(0, sent - REMEMBERED); number <= last; number++) {
            Fate fate = fates[indexOf(number)];
            long at = sentAt[indexOf(number)];
            if (lastPassed >= 0 && (fate == Fate.PASSED || fate == Fate.REFUSED)) {
                followers.add(new Follower(at - sentAt[indexOf(lastPassed)], between++, fate == Fate.PASSED));
            }
            if ((fate == Fate.PASSED || fate == Fate.LOOKED_UP) && at - since >= 0) {
                lastPassed = number;
                between = 0;
            }
        }
        return followers;
    }

    private static int indexOf(long number) {
        return (int) (number % REMEMBERED);
    }
}
