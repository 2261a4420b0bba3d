package larkspur.engine.gate;

import java.util.ArrayList;
import java.util.List;

/** Divides a scarce rate among those that wait for it, whichever of them asks first or most often. */
final class Turns {
    /** A caller that was refused asks again within 5 ms. One that stays away for this long no longer waits. */
    private static final long WAITS_FOR_NANOS = 15_000_000;

    private final List<Taker> takers = new ArrayList<>();
    private long mostTaken;
    private long anyWaitsUntil;

    Taker newTaker() {
        return newTaker(1);
    }

    /** @param turnsPerCall how many turns each of its calls counts as */
    Taker newTaker(int turnsPerCall) {
        var taker = new Taker(turnsPerCall);
        takers.add(taker);
        return taker;
    }

    /** One taker's count of turns. */
    final class Taker {
        private final int turnsPerCall;
        private long taken;
        private long waitsUntil;

        private Taker(int turnsPerCall) {
            this.turnsPerCall = turnsPerCall;
        }

        /** @param maxLead how many turns one may get ahead of another that waits, and how many an idle one saves up */
        boolean hasTurn(long maxLead, long now) {
            taken = Math.max(taken, mostTaken - maxLead);
            return now >= anyWaitsUntil || !leadsOneThatWaits(maxLead, now);
        }

        void take() {
            waitsUntil = 0;
            taken += turnsPerCall;
            mostTaken = Math.max(mostTaken, taken);
        }

        void await(long now) {
            waitsUntil = now + WAITS_FOR_NANOS;
            anyWaitsUntil = waitsUntil;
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
