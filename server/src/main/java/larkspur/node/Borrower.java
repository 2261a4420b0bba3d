package larkspur.node;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import larkspur.engine.routing.Requests;
import larkspur.intake.v1.Borrow;
import larkspur.intake.v1.Loan;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Shortage;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Fetches backlog allowance for the shards that this node leads and that run short. A shard asks those that lie 1, 2, 4, 8 …
 * after it, in turn. They run short in their turn, so allowance flows from any shard to any other in a few steps. One that
 * is in debt to an audit, has no allowance, or is very hot, asks every shard, since it needs what those would keep from each other.
 */
final class Borrower {
    /** After a limit is lowered, many shards in a row may have nothing to lend. An order waits for room through only a few prompts. */
    private static final int ASKED_IN_VAIN_WHILE_OWING = 8;

    private final Loop loop;
    private final IntSupplier shardCount;
    private final Map<Integer, Rounds> rounds = new HashMap<>();
    private @Nullable Requests<Request, Reply> intake;

    Borrower(Loop loop, IntSupplier shardCount) {
        this.loop = loop;
        this.shardCount = shardCount;
    }

    void askThrough(Requests<Request, Reply> intake) {
        this.intake = intake;
    }

    /** Asks one lender, and goes on to the next for as long as that brings something and the shard is still short. */
    void relieve(Shortage shortage) {
        loop.execute(() ->
                rounds.computeIfAbsent(shortage.getShard(), _ -> new Rounds()).begin(shortage));
    }

    /** One shard's. It has one question at most with each lender, so one that is down holds up no other. */
    private final class Rounds {
        private final BitSet asked = new BitSet();
        private int turn;
        private int lastDistance;

        void begin(Shortage shortage) {
            askNext(shortage, shortage.getOwed() > 0 ? ASKED_IN_VAIN_WHILE_OWING : 1);
        }

        private void askNext(Shortage shortage, int asksLeft) {
            int shards = shardCount.getAsInt();
            int lendersOfEach = Integer.SIZE - Integer.numberOfLeadingZeros(shards - 1);
            boolean asksAll = shortage.getOwed() > 0 || shortage.getAsksAll();
            for (int tries = asksAll ? shards - 1 : lendersOfEach; tries > 0; tries--) {
                int lender =
                        (shortage.getShard() + (asksAll ? nextOfAll(shards) : nextPowerOfTwo(lendersOfEach))) % shards;
                if (!asked.get(lender)) {
                    borrow(shortage, lender, asksLeft - 1);
                    return;
                }
            }
        }

        private int nextPowerOfTwo(int lendersOfEach) {
            turn = (turn + 1) % lendersOfEach;
            return 1 << turn;
        }

        private int nextOfAll(int shards) {
            lastDistance = lastDistance % (shards - 1) + 1;
            return lastDistance;
        }

        private void borrow(Shortage shortage, int lender, int asksLeft) {
            int shard = shortage.getShard();
            long borrowed = shortage.getBorrowedOrDefault(lender, 0);
            Borrow.Builder borrow = Borrow.newBuilder()
                    .setBorrower(shard)
                    .setSpare(shortage.getSpare())
                    .setOwed(shortage.getOwed())
                    .setShare(shortage.getShare())
                    .setBorrowed(borrowed);
            ask(lender, lender, Request.newBuilder().setBorrow(borrow), lent -> {
                if (lent.getLoan().getTotal() > borrowed) {
                    take(shard, lent.getLoan());
                } else if (asksLeft > 0) {
                    askNext(shortage, asksLeft);
                }
            });
        }

        private void take(int shard, Loan loan) {
            ask(loan.getLender(), shard, Request.newBuilder().setTakeLoan(loan), taken -> {
                if (taken.hasShortage()) {
                    begin(taken.getShortage());
                }
            });
        }

        /** A loan that is lost on the way is found when this lender is next asked. */
        private void ask(int lender, int shard, Request.Builder request, Consumer<Reply> then) {
            asked.set(lender);
            Objects.requireNonNull(intake)
                    .ask(
                            shard,
                            request.build(),
                            Duration.ZERO,
                            reply -> {
                                asked.clear(lender);
                                then.accept(reply);
                            },
                            _ -> asked.clear(lender));
        }
    }
}
