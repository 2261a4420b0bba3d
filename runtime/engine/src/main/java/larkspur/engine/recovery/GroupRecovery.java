package larkspur.engine.recovery;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.RegionFence;
import larkspur.engine.messaging.SiblingGroups;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.RecoveryReply;
import larkspur.engine.v1.RecoveryRequest;
import larkspur.engine.v1.SagaMessage;
import larkspur.spi.Bytes;
import larkspur.spi.Position;
import larkspur.spi.v1.OutageClock;

/** One Raft group's part in its shard's recovery, during one term. It does what the {@link ShardRecovery} asks, wherever that runs. */
public final class GroupRecovery {
    private static final Duration PAUSE = Duration.ofMillis(10);

    private final List<DroppedWork.Part> parts;
    private final ServiceStore store;
    private final GroupFence fence;
    private final SiblingGroups siblings;
    private final LeaderRouter router;
    private DroppedWork dropped;
    private boolean restartsStreams;

    public GroupRecovery(List<DroppedWork.Part> parts, SiblingGroups siblings, LeaderRouter router) {
        this.siblings = siblings;
        this.parts = parts;
        this.store = parts.getFirst().store();
        this.fence = store.fence();
        this.router = router;
        this.dropped = new DroppedWork(parts, false);
    }

    /** Once the group's services have started. */
    public void start() {
        drop(dropped);
    }

    public void serve(int node, RecoveryRequest request) {
        RecoveryReply.Builder reply = RecoveryReply.newBuilder().setId(request.getId());
        switch (request.getKindCase()) {
            case RAISE_TO -> raise(request);
            case DROPPED_FROM -> {
                if (restartsStreams && isRecovering() && mayOpen()) {
                    restartStreams();
                }
                if (dropped.isDone()) {
                    reply.addAllDropped(dropped.subjectsFrom(request.getDroppedFrom()));
                }
            }
            case OPEN_IN -> open(request);
            case LIFT_RESERVATION_IN -> {
                if (request.getLiftReservationIn() == fence.fence().timeline()) {
                    fence.liftReservation();
                }
            }
            case KIND_NOT_SET -> {}
        }
        reply.setDropping(isPaused() && !mayOpen());
        String drawn = fence.fence().text();
        store.whenConfirmed(() -> {
            // A fence that was drawn meanwhile has not committed yet. The request will come again.
            if (drawn.equals(fence.fence().text())) {
                // The asker's cluster version counts, since old folders may have an old map.
                reply.setReplaceable(request.getRestartStreams() && siblings.isReplaceable());
                router.send(
                        node,
                        new StoreId(request.getAsker(), store.id().shard()),
                        SagaMessage.newBuilder().setRecoveryReply(describe(reply)));
            }
        });
    }

    private void raise(RecoveryRequest request) {
        int timeline = request.getRaiseTo();
        if (timeline > fence.fence().timeline()) {
            fence.raiseTimeline(timeline - 1);
            fence.keepFormerRegions(request.getFormerRegionsList());
            restartsStreams = request.getRestartStreams();
            dropped = new DroppedWork(parts, restartsStreams);
            drop(dropped);
        }
    }

    private boolean mayOpen() {
        return dropped.isDone() && (!restartsStreams || siblings.haveAllStopped());
    }

    /** It drops the outboxes' batches, and so must come before any outcome is published. */
    private void restartStreams() {
        siblings.rejoin(own -> parts.stream()
                .filter(part -> part.store().equals(own))
                .findAny()
                .orElseThrow()
                .outbox());
    }

    private void catchUpWith(Map<Integer, ByteString> clocks) {
        for (DroppedWork.Part part : parts) {
            ByteString clock = clocks.getOrDefault(part.store().number(), ByteString.EMPTY);
            part.dispatcher().ifPresent(calls -> calls.catchUpWith(Bytes.decode(OutageClock.parser(), clock)));
        }
    }

    private void open(RecoveryRequest request) {
        if (isPaused() && mayOpen() && request.getOpenIn() == fence.fence().timeline()) {
            dropped.forgetSubjects();
            fence.finishUpgrade();
            if (isRecovering()) {
                if (restartsStreams) {
                    catchUpWith(request.getOutageClocksMap());
                }
                fence.replaceAdapters(
                        request.getAdaptersMap(), store.world().clusterVersion().getAsInt());
                fence.open(request.getMovedThrough(), request.getReservedForVersion(), request.getReservedThrough());
            }
        }
    }

    private void drop(DroppedWork work) {
        if (!store.isCurrent() || !work.equals(dropped) || !isPaused() || work.isDone()) {
            return;
        }
        if (work.awaitsWorkInFlight()) {
            store.world().loop().schedule(PAUSE, () -> drop(work));
        } else {
            work.advance(isRecovering() ? fence.fence().timeline() : 0);
            store.world().loop().execute(() -> {
                if (store.isCurrent()) {
                    store.backpressure().whenRoom(() -> drop(work));
                }
            });
        }
    }

    private boolean isRecovering() {
        return fence.state() == GroupFence.State.RECOVERING;
    }

    private boolean isPaused() {
        return isRecovering() || (fence.isOpen() && fence.isUpgrading());
    }

    private RecoveryReply.Builder describe(RecoveryReply.Builder reply) {
        for (RegionFence region : fence.regions()) {
            reply.addCallersBuilder()
                    .setRegion(region.region().name())
                    .setName(region.caller())
                    .setHeld(region.isHeld())
                    .setFormer(fence.isFormer(region.region()))
                    .setUpTo(region.upTo().map(Position::text).orElse(""))
                    .setPosition(region.origin().position());
        }
        fence.leftCallers()
                .forEach((name, upTo) -> reply.addLeftBuilder().setName(name).setUpTo(upTo));
        if (!fence.isRehearsal()) {
            reply.putAllAdapters(fence.adapters()).setNamesAdapters(fence.namesAdapters());
        }
        return reply.setRehearsal(fence.isRehearsal())
                .setFence(fence.fence().text())
                .setRegionsChanged(fence.hasRegionsChanged())
                .setRestored(fence.isRestored())
                .setReserved(fence.reservedForVersion() > 0)
                .setResumed(fence.wasResumed())
                .setCompared(siblings.hasHeardAll())
                .setForgotEvents(siblings.hasForgottenEvents())
                .setOpen(fence.isOpen() && !fence.hasRunningCopy())
                .setAwaitsLease(fence.isOpen() && fence.hasRunningCopy())
                .setRecovering(isRecovering())
                .setUpgrading(fence.isUpgrading())
                .setLostFence(fence.regions().stream().anyMatch(RegionFence::hasLostFence));
    }
}
