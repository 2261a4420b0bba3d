package larkspur.intake.backlog;

import java.util.HashMap;
import java.util.Map;
import larkspur.spi.Transaction;

/**
 * What the shards that this node leads have heard of others' debts to a lowered limit. A debtor asks every shard in turn, so one that keeps
 * coming back shows that the backlog is past that limit. Nothing is stored, and a debtor that goes down is soon forgotten.
 */
final class OthersDebts {
    /** A lender first gives half of what it can spare, and its kept part last, so an empty shop takes a few rounds too. */
    private static final int ROUNDS_OF_A_LASTING_DEBT = 4;

    /** Longer than a debtor takes to ask again, and shorter than an order waits for room. */
    private static final long STANDS_MILLIS = 350;

    private static final long FORGOTTEN_MILLIS = 2000;

    private static final class Heard {
        final Map<Integer, Integer> roundsByDebtor = new HashMap<>();
        long atMillis;
        long standsUntilMillis;
    }

    private final Map<Integer, Heard> byShard = new HashMap<>();

    /** The debtor has asked for more than this shard could give. */
    void noteUnpaid(Transaction tx, int debtor) {
        forgetOld(tx);
        Heard heard = byShard.computeIfAbsent(tx.shard(), _ -> new Heard());
        heard.atMillis = tx.elapsedMillis();
        if (heard.roundsByDebtor.merge(debtor, 1, Integer::sum) >= ROUNDS_OF_A_LASTING_DEBT) {
            heard.standsUntilMillis = heard.atMillis + STANDS_MILLIS;
        }
    }

    /** Whether a debtor is about to ask for any room that this shard has. */
    boolean claimItsRoom(Transaction tx) {
        if (byShard.isEmpty()) {
            return false;
        }
        forgetOld(tx);
        Heard heard = byShard.get(tx.shard());
        return heard != null && tx.elapsedMillis() < heard.standsUntilMillis;
    }

    private void forgetOld(Transaction tx) {
        byShard.computeIfPresent(
                tx.shard(),
                (_, heard) -> Math.abs(tx.elapsedMillis() - heard.atMillis) < FORGOTTEN_MILLIS ? heard : null);
    }
}
