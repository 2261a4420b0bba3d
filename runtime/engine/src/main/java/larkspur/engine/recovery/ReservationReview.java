package larkspur.engine.recovery;

import com.google.protobuf.ByteString;
import java.time.Duration;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.Reservation;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.RecoveryRequest;
import larkspur.spi.RecoveryRules;
import larkspur.spi.v1.RecoveryReport.Phase;

/** Lifts an open shard's {@link Reservation} once the subjects from before its recovery have finished, or the cluster is at that version again. */
final class ReservationReview {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** All subjects before this key have finished. */
    private ByteString from = ByteString.EMPTY;

    /** What an operator is told of an open shard. It is "" if the shard is not reserved. */
    static String reason(GroupFence fence, String example) {
        return fence.reservedForVersion() == 0
                ? ""
                : "it may have unfinished orders of cluster version " + fence.reservedForVersion()
                        + (example.isEmpty() ? "" : ", such as " + example);
    }

    /** Call it whenever a recovery may give a subject work again. */
    void startOver() {
        from = ByteString.EMPTY;
    }

    /** Ends the run at the first subject that is unfinished. */
    void review(Run run) {
        GroupFence fence = run.store.fence();
        if (run.row().getReport().getPhase() != Phase.OPEN) {
            run.enter(Phase.OPEN);
            run.waitFor(reason(fence, ""));
        }
        if (run.store.world().clusterVersion().getAsInt() >= fence.reservedForVersion()) {
            lift(run);
        } else if (run.row().getReport().getUndecided() > 0) {
            run.end();
        } else {
            run.write(
                    tx -> run.rules.findUnfinished(tx, from, fence.reservedThrough()),
                    found -> found.ifPresentOrElse(next -> goOn(run, next), () -> lift(run)));
        }
    }

    private void goOn(Run run, RecoveryRules.Unfinished next) {
        from = next.key();
        if (next.name().isEmpty()) {
            review(run);
        } else {
            run.waitFor(reason(run.store.fence(), next.name()));
            run.after(BETWEEN_LOOKS, run::end);
        }
    }

    /** This leader's group comes last, so that it is still reserved if another has not lifted its own. */
    private static void lift(Run run) {
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder()
                .setLiftReservationIn(run.store.fence().fence().timeline());
        Run.<StoreId, Boolean>inTurn(
                run.groups,
                (group, next) -> run.ask(group, request, reply -> {
                    if (reply.getOpen() && !reply.getReserved()) {
                        next.accept(true);
                    } else {
                        run.after(BETWEEN_LOOKS, run::end);
                    }
                }),
                _ -> run.end());
    }
}
