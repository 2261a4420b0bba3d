package larkspur.node;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import larkspur.intake.v1.Borrow;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Shortage;
import larkspur.platform.Loop;
import larkspur.saga.routing.Requests;
import org.jspecify.annotations.Nullable;

/**
 * Fetches backlog allowance for the shards that this node leads and that run short. A shard asks those that lie 1, 2, 4, 8 …
 * after it, in turn. They run short in their turn, so allowance flows from any shard to any other in a few steps.
 */
final class Borrower {
    private final Loop loop;
    private final int shards;
    private final int lendersOfEach;
    private final Map<Integer, Rounds> rounds = new HashMap<>();
    private @Nullable Requests<Request, Reply> intake;

    Borrower(Loop loop, int shards) {
        this.loop = loop;
        this.shards = shards;
        this.lendersOfEach = Integer.SIZE - Integer.numberOfLeadingZeros(shards - 1);
    }

    void askThrough(Requests<Request, Reply> intake) {
        this.intake = intake;
    }

    /** Asks one lender, and goes on to the next for as long as that brings something and the shard is still short. */
    void relieve(Shortage shortage) {
        loop.execute(() ->
                rounds.computeIfAbsent(shortage.getShard(), _ -> new Rounds()).askNext(shortage));
    }

    /** One shard's. It has one question at most with each lender, so one that is down holds up no other. */
    private final class Rounds {
        private final BitSet asked = new BitSet();
        private int last;

        void askNext(Shortage shortage) {
            for (int tries = 0; tries < lendersOfEach; tries++) {
                last = (last + 1) % lendersOfEach;
                if (!asked.get(last)) {
                    borrow(shortage, last);
                    return;
                }
            }
        }

        private void borrow(Shortage shortage, int turn) {
            int shard = shortage.getShard();
            int lender = (shard + (1 << turn)) % shards;
            long borrowed = shortage.getBorrowedOrDefault(lender, 0);
            Borrow.Builder borrow = Borrow.newBuilder()
                    .setBorrower(shard)
                    .setSpare(shortage.getSpare())
                    .setBorrowed(borrowed);
            ask(turn, lender, Request.newBuilder().setBorrow(borrow), lent -> {
                if (lent.getLoan().getTotal() > borrowed) {
                    ask(turn, shard, Request.newBuilder().setTakeLoan(lent.getLoan()), taken -> {
                        if (taken.hasShortage()) {
                            askNext(taken.getShortage());
                        }
                    });
                }
            });
        }

        /** A loan that is lost on the way is found when this lender is next asked. */
        private void ask(int turn, int shard, Request.Builder request, Consumer<Reply> then) {
            asked.set(turn);
            Objects.requireNonNull(intake)
                    .ask(
                            shard,
                            request.build(),
                            Duration.ZERO,
                            reply -> {
                                asked.clear(turn);
                                then.accept(reply);
                            },
                            _ -> asked.clear(turn));
        }
    }
}
