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

    Runnable erase(Call call) {
        ErasureStep first =
                ErasureStep.newBuilder().setCustomer(call.customer()).build();
        return () -> LatestAction.find(loop, shards, latest -> send(call, first, latest));
    }

    private void send(Call call, ErasureStep step, long latestAction) {
        Request request =
                Request.newBuilder().setErase(step).setAfterAction(latestAction).build();
        shards.askShardOf(step.getCustomer(), request, Duration.ZERO, outcome -> {
            switch (outcome) {
                case Cluster.Answered answered -> goOn(call, answered.reply(), latestAction);
                case Cluster.Undecided undecided -> call.fail(Problem.of(undecided));
            }
        });
    }

    private void goOn(Call call, Reply reply, long latestAction) {
        ErasureStep next = reply.getErasing();
        if (reply.hasRefusal()) {
            call.fail(Problem.of(reply.getRefusal()));
        } else if (next.getStage() == ErasureStep.Stage.DONE) {
            call.respond(Json.response(
                    202,
                    json -> json.writeStringProperty("customer", next.getCustomer())
                            .writeBooleanProperty("has_orders", next.getHasOrders())));
        } else {
            loop.schedule(
                    Duration.ofNanos(REST_NANOS_A_BYTE * next.getSerializedSize()),
                    () -> send(call, next, latestAction));
        }
    }
}
