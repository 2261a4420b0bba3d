package larkspur.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.archive.Intakes;
import larkspur.intake.Intake;
import larkspur.intake.v1.Chore;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.replication.StoreId;
import larkspur.saga.Placement;
import larkspur.saga.Requests;
import larkspur.saga.Saga;

/** Connects the archive to the runtime. */
record IntakesView(
        int self, boolean isAlone, Placement placement, Saga saga, Requests<Request, Reply> intake, DiskWatch filling)
        implements Intakes {

    @Override
    public int shards() {
        return placement.shards();
    }

    @Override
    public boolean leads(int shard) {
        return saga.leaderOf(new StoreId(Intake.NAME, shard)) == self;
    }

    @Override
    public boolean isPressed(int shard) {
        return filling.isShort(shard);
    }

    @Override
    public void ask(int shard, Chore.Builder chore, Consumer<Optional<Reply>> then) {
        intake.ask(
                shard,
                Request.newBuilder().setChore(chore).build(),
                Duration.ZERO,
                reply -> then.accept(Optional.of(reply)),
                _ -> then.accept(Optional.empty()));
    }
}
