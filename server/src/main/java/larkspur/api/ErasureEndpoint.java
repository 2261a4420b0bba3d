package larkspur.api;

import java.time.Duration;
import larkspur.intake.v1.ErasureStep;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;

/** Takes a customer's erasure through its steps, and answers once the last has committed. */
record ErasureEndpoint(Loop loop, Shards shards) {
    /** Half the rate at which the archive is read for one customer, so that a long erasure is never turned away for that. */
    private static final long REST_NANOS_A_BYTE = 500;

    /** For how long a step may come back as it was sent. A client's try ends at 5 s. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(50);

    Runnable erase(Call call) {
        ErasureStep first = ErasureStep.newBuilder()
                .setCustomer(call.customer())
                .setChecksApart(true)
                .build();
        return () -> LatestAction.find(loop, shards, latest -> send(call, first, latest, loop.nanoTime()));
    }

    /** @param movedNanos when the erasure last got any further */
    private void send(Call call, ErasureStep step, long latestAction, long movedNanos) {
        Request request = Request.newBuilder()
                .setErase(step)
                .setAfterAction(latestAction)
                .setBy(call.author())
                .build();
        shards.askShardOf(step.getCustomer(), request, Duration.ZERO, outcome -> {
            switch (outcome) {
                case Cluster.Answered answered -> goOn(call, step, answered.reply(), latestAction, movedNanos);
                case Cluster.Undecided undecided -> call.fail(Problem.of(undecided));
            }
        });
    }

    private void goOn(Call call, ErasureStep sent, Reply reply, long latestAction, long movedNanos) {
        ErasureStep next = reply.getErasing();
        boolean moved = next.getStage() != sent.getStage() || !next.getFrom().equals(sent.getFrom());
        if (reply.hasRefusal()) {
            call.fail(Problem.of(reply.getRefusal()));
        } else if (next.getStage() == ErasureStep.Stage.DONE) {
            call.respond(Json.response(
                    202,
                    json -> json.writeStringProperty("customer", next.getCustomer())
                            .writeBooleanProperty("has_orders", next.getHasOrders())));
        } else if (call.isAbandoned() || (!moved && loop.nanoTime() - movedNanos > PATIENCE.toNanos())) {
            call.fail(
                    Problem.unavailable("The erasure is not complete, since %s. Ask again.".formatted(awaited(next))));
        } else {
            long since = moved ? loop.nanoTime() : movedNanos;
            loop.schedule(
                    (moved ? Duration.ZERO : POLL).plusNanos(REST_NANOS_A_BYTE * next.getSerializedSize()),
                    () -> send(call, next, latestAction, since));
        }
    }

    private static String awaited(ErasureStep step) {
        return switch (step.getStage()) {
            case CHECK -> "an order's stock check is under way";
            case AWAIT_NOTES -> "no provider has taken a note of it yet, and a restore could undo it";
            default -> "the archive has changed while it was read";
        };
    }
}
