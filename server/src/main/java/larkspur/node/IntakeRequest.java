package larkspur.node;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import larkspur.api.Cluster;
import larkspur.api.Cluster.Answered;
import larkspur.api.Cluster.Undecided;
import larkspur.engine.routing.Asker;
import larkspur.engine.routing.Requests;
import larkspur.intake.v1.KeySearch;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;

/**
 * One request to a shard's intake, whose reply is completed from the archive if it needs that. A read that waits for an archived
 * order to change goes back to the shard, and waits there for the order to return.
 */
final class IntakeRequest implements Asker<Reply> {
    /** Before cluster version 5, any batch that is archived during a look-up has the shard turn the copy down. */
    private static final int MOST_RECALLS = 10;

    private final ClusterView cluster;
    private final int shard;
    private final Request request;
    private final Duration wait;
    private long waitUntilNanos;
    private final Cluster.Listener callback;
    private int recalls;
    private boolean wasAnswered;

    IntakeRequest(ClusterView cluster, int shard, Request request, Duration wait, Cluster.Listener callback) {
        this.cluster = cluster;
        this.shard = shard;
        this.request = request;
        this.wait = wait;
        this.waitUntilNanos = wait.isZero() ? 0 : cluster.loop().nanoTime() + wait.toNanos();
        this.callback = callback;
    }

    void send() {
        cluster.intake().ask(shard, request, wait, this);
    }

    @Override
    public void forwardedTo(int leader) {
        callback.forwardedTo(leader);
    }

    @Override
    public void tookNoEffect() {
        if (!wasAnswered) {
            callback.tookNoEffect();
        }
    }

    @Override
    public void mayEndWait(Runnable task) {
        callback.mayEndWait(() -> {
            waitUntilNanos = cluster.loop().nanoTime();
            task.run();
        });
    }

    @Override
    public boolean isGone() {
        return callback.isGone();
    }

    @Override
    public void answered(Reply reply) {
        wasAnswered = true;
        if (reply.hasKeySearch() && !reply.hasLookup()) {
            KeySearch search = cluster.keySearches().furthest(request.getPlace(), reply.getKeySearch());
            cluster.intake().ask(shard, request.toBuilder().setKeySearch(search).build(), wait, this);
            return;
        }
        if (!reply.hasLookup()) {
            callback.accept(new Answered(reply));
            return;
        }
        cluster.archive().complete(shard, request, reply, whole -> {
            if (whole.hasKeySearch()) {
                answered(whole);
            } else if (whole.hasRecalled() && ++recalls > MOST_RECALLS) {
                callback.accept(Undecided.UNAVAILABLE);
            } else if (whole.hasRecalled()) {
                Request withOrder =
                        request.toBuilder().setRecalled(whole.getRecalled()).build();
                cluster.intake().ask(shard, withOrder, wait, this);
            } else if (whole.hasOrder()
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
        cluster.intake().ask(shard, again.build(), waitLeft(), new Asker<>() {
            @Override
            public void mayEndWait(Runnable task) {
                IntakeRequest.this.mayEndWait(task);
            }

            @Override
            public void answered(Reply reply) {
                cluster.budget().release(customer, bytes);
                // The shard doesn't wait if it has archived more meanwhile, since that may be a later copy of this
                // order.
                boolean waited = reply.hasLookup()
                        && (reply.getLookup().getEdition() == edition
                                || !waitLeft().isPositive());
                IntakeRequest.this.answered(waited ? archived : reply);
            }

            @Override
            public void failed(Requests.Failure failure) {
                cluster.budget().release(customer, bytes);
                IntakeRequest.this.failed(failure);
            }
        });
    }

    /** In whole milliseconds, as the shard counts a wait. A smaller rest would pass for a wait that the shard had cut short. */
    private Duration waitLeft() {
        return wait.isZero()
                ? wait
                : Duration.ofNanos(Math.max(0, waitUntilNanos - cluster.loop().nanoTime()))
                        .truncatedTo(ChronoUnit.MILLIS);
    }

    @Override
    public void failed(Requests.Failure failure) {
        callback.accept(
                switch (failure) {
                    case OVERLOADED -> Undecided.OVERLOADED;
                    case UNAVAILABLE -> Undecided.UNAVAILABLE;
                    case CLOSED -> Undecided.CLOSED;
                    case FILE_ABSENT -> Undecided.FILE_ABSENT;
                });
    }
}
