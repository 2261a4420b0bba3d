package larkspur.engine.gate;

import java.util.ArrayList;
import java.util.List;

/** Divides a scarce rate evenly among those that wait for it, whichever of them asks first or most often. */
final class Turns {
    /** A caller that was refused asks again within 5 ms. One that stays away for this long no longer waits. */
    private static final long WAITS_FOR_NANOS = 15_000_000;

    private final List<Taker> takers = new ArrayList<>();
    private long mostTaken;
    private long anyWaitsUntil;

    Taker newTaker() {
        var taker = new Taker();
        takers.add(taker);
        return taker;
    }

    /** One taker's count of turns. */
    final class Taker {
        private long taken;
        private long waitsUntil;

        /** @param maxLead how many turns one may get ahead of another that waits, and how many an idle one saves up */
        boolean tryTake(boolean available, long maxLead, long now) {
            taken = Math.max(taken, mostTaken - maxLead);
            if (!available || (now < anyWaitsUntil && leadsOneThatWaits(maxLead, now))) {
                waitsUntil = now + WAITS_FOR_NANOS;
                anyWaitsUntil = waitsUntil;
                return false;
            }
            waitsUntil = 0;
            mostTaken = Math.max(mostTaken, ++taken);
            return true;
        }

        private boolean leadsOneThatWaits(long maxLead, long now) {
            for (Taker other : takers) {
                if (now < other.waitsUntil && taken - other.taken >= maxLead) {
                    return true;
                }
            }
            return false;
        }
    }
}
