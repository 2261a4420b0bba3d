package larkspur.engine.fence;

import java.time.Duration;
import java.util.Optional;
import larkspur.engine.v1.StoredFence;
import larkspur.platform.Loop;
import larkspur.spi.Fence;
import larkspur.spi.Position;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A group's fence at one region of one provider, during one term. It asks for the fence until the region has taken or refused it, and then keeps a lease there. */
public final class RegionFence {
    private static final Logger LOG = LoggerFactory.getLogger(RegionFence.class);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(125);

    /** As often as a gate probes for orders that are about to be given up. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    private final GroupFence group;
    private final Loop loop;
    private final Region region;
    private final String caller;
    private final RegionLeases leases;

    /** Present while the group has committed that the region took its latest fence, and the region has not been found without it since. */
    private @Nullable GroupLease lease;

    /** Rises whenever the requests that are under way no longer matter. */
    private int round;

    private long askedSinceNanos;
    private @Nullable Failure lastFailure;
    private boolean lost;
    private @Nullable Origin origin;
    /** The latest that this leader has given out, or an earlier one may have. */
    private Position position;

    private record Failure(long sentNanos, String error) {}

    RegionFence(GroupFence group, Loop loop, Region region, String caller, RegionLeases leases) {
        this.group = group;
        this.loop = loop;
        this.region = region;
        this.caller = caller;
        this.leases = leases;
        this.askedSinceNanos = loop.nanoTime();
        this.position = group.position();
    }

    public Region region() {
        return region;
    }

    /** The group's name at this region. */
    public String caller() {
        return caller;
    }

    /** Whether calls may rely on this region having the group's latest fence. */
    public boolean isHeld() {
        return lease != null;
    }

    /** The last position at which the group knows all that this region has heard, while its latest fence is not installed there. */
    public Optional<Position> upTo() {
        return FenceRow.upTo(group.claimOf(region));
    }

    /** The last fence that the group knows this region to have taken. */
    public Optional<Fence> lastTaken() {
        return FenceRow.lastTaken(group.fence(), group.claimOf(region));
    }

    /** For a request that leaves now. */
    public Origin origin() {
        if (origin == null || group.lastWrite().getIndex() != position.index()) {
            Position next = group.position();
            origin = new Origin(
                    caller,
                    origin != null
                                    && next.term() == position.term()
                                    && next.fence().equals(position.fence())
                            ? Position.withIndex(origin.position(), next.index())
                            : next.text());
            position = next;
        }
        return origin;
    }

    /** The region has answered 412 to a request from this origin, and holds the given fence. */
    public void refused(Origin sender, Optional<Fence> current) {
        if (isHeld() && sender.position().startsWith(group.fence().text())) {
            lose(current);
        }
    }

    /** The region has shown that it holds the given fence in place of the group's. */
    void lose(Optional<Fence> current) {
        if (isLoss(current)) {
            ask();
            group.changed();
        } else {
            group.close(conflict(current));
        }
    }

    /** No call that the group knows of has a higher position. */
    Position lastCalledAt() {
        return position;
    }

    /** Whether the region hears how far the group has got. */
    boolean isRenewing() {
        return lease != null && lease.isRenewing();
    }

    /** Whether the region has failed to hear that. Just after the group has asked for its fence, it is neither. */
    boolean isSilent() {
        return lease != null
                ? lease.isSilent()
                : lastFailure != null || awaitedFor().compareTo(LONGEST_PAUSE) > 0;
    }

    /** A probe that finds out, without changing anything, whether the region would take the group's fence. It closes the group if not. */
    LeaseProbe probe(Runnable onChange) {
        return new LeaseProbe(loop, region, leases, caller, this::wouldTakeFence, onChange);
    }

    private boolean wouldTakeFence(Optional<Witness.CallerFence> found) {
        Optional<Fence> current = found.map(Witness.CallerFence::fence);
        group.claimIfLeftByRecovery(region, current, found.flatMap(Witness.CallerFence::highest));
        boolean takes = FenceRow.installation(caller, group.fence(), group.claimOf(region))
                .isTaken(current, found.flatMap(Witness.CallerFence::highest));
        if (takes) {
            lost = false;
        } else if (!isLoss(current)) {
            group.close(conflict(current));
        }
        return takes;
    }

    /** For how long calls have been waiting for this region to take the fence. */
    public Duration awaitedFor() {
        return isHeld() ? Duration.ZERO : Duration.ofNanos(loop.nanoTime() - askedSinceNanos);
    }

    /** How long ago the latest request that failed was sent, while the fence is awaited. */
    public Optional<Duration> lastFailed() {
        return Optional.ofNullable(lastFailure).map(failure -> Duration.ofNanos(loop.nanoTime() - failure.sentNanos));
    }

    /** Why the fence is awaited. */
    public String error() {
        return lastFailure == null ? region.name() + " has not answered the request for a fence" : lastFailure.error;
    }

    /** Whether the region has lost a fence that it had taken, and so probably calls too. */
    public boolean hasLostFence() {
        return lost;
    }

    void hold() {
        suspend();
        lease = new GroupLease(group, this, loop);
        leases.add(lease);
        lost = false;
    }

    void suspend() {
        round++;
        if (lease != null) {
            leases.remove(lease);
        }
        lease = null;
        origin = null;
        lastFailure = null;
    }

    /** Begins to ask, once the fence has committed. */
    void ask() {
        suspend();
        askedSinceNanos = loop.nanoTime();
        int own = round;
        group.whenCommitted(() -> send(own, FIRST_PAUSE));
    }

    private void send(int own, Duration pause) {
        if (own != round) {
            return;
        }
        install(
                FenceRow.installation(caller, group.fence(), group.claimOf(region)),
                pause,
                () -> group.revocationAt(region)
                        .ifPresentOrElse(
                                revocation -> install(revocation, pause, this::noteInstalled), this::noteInstalled));
    }

    private void noteInstalled() {
        int own = round;
        group.noteInstalled(region);
        group.whenCommitted(() -> {
            if (own == round) {
                hold();
                group.changed();
            }
        });
    }

    private void install(Witness.Installation request, Duration pause, Runnable then) {
        int own = round;
        long sentNanos = loop.nanoTime();
        HedgedRequest.<Witness.InstallAnswer>send(
                loop, () -> own == round, to -> region.witness().install(request, to), answer -> {
                    if (own != round) {
                        return;
                    }
                    switch (answer) {
                        case Witness.Installed _ -> then.run();
                        case Witness.Refused(Optional<Fence> current, Optional<Position> highest) -> {
                            if (group.claimIfLeftByRecovery(region, current, highest)) {
                                ask();
                            } else if (isLoss(current)) {
                                retry(new Failure(sentNanos, region.name() + " has lost this shard's fence"), pause);
                            } else {
                                group.close(conflict(current));
                            }
                        }
                        case Witness.Failed(String error) -> retry(new Failure(sentNanos, error), pause);
                    }
                });
    }

    private void retry(Failure failure, Duration pause) {
        lastFailure = failure;
        group.changed();
        int own = round;
        Duration doubled = pause.multipliedBy(2);
        loop.schedule(pause, () -> send(own, doubled.compareTo(LONGEST_PAUSE) < 0 ? doubled : LONGEST_PAUSE));
    }

    private boolean isLoss(Optional<Fence> current) {
        boolean loss = FenceRow.showsLoss(current, group.fence(), group.claimOf(region));
        if (loss && !lost) {
            LOG.error(
                    "{} has lost the fence of {}, so it may have lost calls too, and is treated as down. Check its address. If"
                            + " its adapter has lost data, run 'larkspur recover'",
                    region.name(),
                    caller);
        }
        lost = loss;
        return loss;
    }

    private String conflict(Optional<Fence> current) {
        StoredFence.Claim claim = group.claimOf(region);
        boolean ownFence = current.filter(fence -> claim.getReplacesList().contains(fence.text()))
                .isPresent();
        return ownFence
                ? region.name()
                        + " has heard of later writes than this shard has. Either the nodes' folders are old, or they are a copy of a cluster that has gone on"
                : region.name()
                        + " holds a fence that this shard did not draw. Either the nodes' folders are old, or a copy of the"
                        + " cluster has run";
    }
}
