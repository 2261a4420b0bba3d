package larkspur.node;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import larkspur.api.Cluster.Answered;
import larkspur.api.Cluster.Outcome;
import larkspur.api.Cluster.Undecided;
import larkspur.engine.routing.Requests;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;

/**
 * One request to a shard's intake, whose reply is completed from the archive if it needs that. A read that waits for an archived
 * order to change goes back to the shard, and waits there for the order to return.
 */
final class IntakeRequest {
    private final ClusterView cluster;
    private final int shard;
    private final Request request;
    private final Duration wait;
    private final long waitUntilNanos;
    private final BooleanSupplier abandoned;
    private final Consumer<Outcome> callback;

    IntakeRequest(
            ClusterView cluster,
            int shard,
            Request request,
            Duration wait,
            BooleanSupplier abandoned,
            Consumer<Outcome> callback) {
        this.cluster = cluster;
        this.shard = shard;
        this.request = request;
        this.wait = wait;
        this.waitUntilNanos = wait.isZero() ? 0 : cluster.loop().nanoTime() + wait.toNanos();
        this.abandoned = abandoned;
        this.callback = callback;
    }

    void send() {
        cluster.intake().ask(shard, request, wait, abandoned, this::complete, this::fail);
    }

    private void complete(Reply reply) {
        if (!reply.hasLookup()) {
            callback.accept(new Answered(reply));
            return;
        }
        cluster.archive().complete(shard, request, reply, whole -> {
            if (whole.hasOrder()
                    && Long.compareUnsigned(
                                    whole.getOrder().getVersion(),
                                    request.getRead().getAfterVersion())
                            <= 0
                    && waitLeft().isPositive()) {
                awaitReturn(whole, reply.getLookup().getEdition());
            } else {
                callback.accept(new Answered(whole));
            }
        });
    }

    private void awaitReturn(Reply archived, long edition) {
        String customer = request.getRead().getOrder().getCustomer();
        int bytes = archived.getSerializedSize();
        if (!cluster.budget().tryHoldForLong(customer, bytes)) {
            callback.accept(Undecided.OVERLOADED);
            return;
        }
        Request.Builder again = request.toBuilder();
        again.getReadBuilder().setArchiveEdition(edition);
        cluster.intake()
                .ask(
                        shard,
                        again.build(),
                        waitLeft(),
                        abandoned,
                        reply -> {
                            cluster.budget().release(customer, bytes);
                            // The shard doesn't wait if it has archived more meanwhile, since that may be a later copy
                            // of this order.
                            boolean waited = reply.hasLookup()
                                    && (reply.getLookup().getEdition() == edition
                                            || !waitLeft().isPositive());
                            complete(waited ? archived : reply);
                        },
                        failure -> {
                            cluster.budget().release(customer, bytes);
                            fail(failure);
                        });
    }

    private Duration waitLeft() {
        return wait.isZero()
                ? wait
                : Duration.ofNanos(Math.max(0, waitUntilNanos - cluster.loop().nanoTime()));
    }

    private void fail(Requests.Failure failure) {
        callback.accept(
                switch (failure) {
                    case OVERLOADED -> Undecided.OVERLOADED;
                    case UNAVAILABLE -> Undecided.UNAVAILABLE;
                    case CLOSED -> Undecided.CLOSED;
                });
    }
}
