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

/** A group's fence at one region of one provider, during one term. It asks for the fence until the region has taken or refused it. */
public final class RegionFence {
    private static final Logger LOG = LoggerFactory.getLogger(RegionFence.class);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(125);

    /** As often as a gate probes for orders that are about to be given up. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    /** A group that sends a region nothing for this long looks whether another copy of the cluster has taken its place there. */
    private static final Duration IDLE = Duration.ofSeconds(30);

    /** The same before a call to the other provider that rests on this fence. A healthy order's own calls are closer together. */
    private static final Duration STALE = Duration.ofSeconds(3);

    /** How long such calls wait for that look, since they must go on while this provider is down. */
    private static final Duration PATIENCE_WITH_A_LOOK = Duration.ofMillis(500);

    /** A group that is calling looks this often. One that was resumed from snapshots takes about as long to pass its lost calls as it has lost. */
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(10);

    private final GroupFence group;
    private final Loop loop;
    private final Region region;
    private final String caller;

    /** The group has committed that the region took its latest fence, and the region has not been found without it since. */
    private boolean held;

    /** Rises whenever the requests that are under way no longer matter. */
    private int round;

    private long askedSinceNanos;
    /** When a request last left whose answer would show that the region has another fence. */
    private long triedNanos;

    private boolean looking;
    /** Calls to the other provider wait for the look that is under way. */
    private boolean lookAwaited;

    private long lookedNanos;
    private boolean lastLookFailed;
    private @Nullable Failure lastFailure;
    private boolean lost;
    private Optional<Position> lastHeard = Optional.empty();
    private @Nullable Origin origin;
    /** The latest that this leader has given out, or an earlier one may have. */
    private Position position;

    private record Failure(long sentNanos, String error) {}

    RegionFence(GroupFence group, Loop loop, Region region, String caller) {
        this.group = group;
        this.loop = loop;
        this.region = region;
        this.caller = caller;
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
        return held;
    }

    /** The last position at which the group knows all that this region has heard, while its latest fence is not installed there. */
    public Optional<Position> upTo() {
        return FenceRow.upTo(group.claimOf(region));
    }

    /** The last fence that the group knows this region to have taken. */
    public Optional<Fence> lastTaken() {
        return FenceRow.lastTaken(group.fence(), group.claimOf(region));
    }

    /** The highest position that the region has shown this leader. */
    public Optional<Position> lastHeard() {
        return lastHeard;
    }

    /** For a request that leaves now. */
    public Origin origin() {
        if (hasPassed(BETWEEN_LOOKS, lookedNanos)) {
            look();
        }
        triedNanos = loop.recentNanos();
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
        if (held && sender.position().startsWith(group.fence().text())) {
            if (isLoss(current)) {
                ask();
                group.changed();
            } else {
                group.close(conflict(current));
            }
        }
    }

    /** For how long calls have been waiting for this region to take the fence. */
    public Duration awaitedFor() {
        return held ? Duration.ZERO : Duration.ofNanos(loop.nanoTime() - askedSinceNanos);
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

    /** Whether calls to the other provider that rest on this fence should wait, since it is being looked at. That may begin now. */
    public boolean isBeingLookedAt() {
        if (hasPassed(STALE, triedNanos)) {
            look();
            lookAwaited = looking;
        }
        return lookAwaited && !lastLookFailed && !hasPassed(PATIENCE_WITH_A_LOOK, lookedNanos);
    }

    void lookIfIdle() {
        if (hasPassed(IDLE, triedNanos)) {
            look();
        }
    }

    private boolean hasPassed(Duration time, long sinceNanos) {
        return loop.recentNanos() - sinceNanos >= time.toNanos();
    }

    /** Reads what the region holds for the group, and closes the group if that is not of its own making. */
    void look() {
        if (!held || looking) {
            return;
        }
        looking = true;
        lookedNanos = loop.recentNanos();
        int own = round;
        region.witness().fences(caller, answer -> {
            if (own != round) {
                return;
            }
            looking = false;
            lookAwaited = false;
            triedNanos = loop.recentNanos();
            lastLookFailed = answer instanceof Witness.Failed;
            if (answer instanceof Witness.Fences found) {
                found.fences().stream()
                        .filter(each -> each.caller().equals(caller))
                        .forEach(this::judge);
            }
            group.changed();
        });
    }

    private void judge(Witness.CallerFence found) {
        if (found.fence().equals(group.fence())) {
            lastHeard = found.highest();
            if (found.highest().filter(this::isForgotten).isPresent()) {
                group.closeAsResumed(region);
            }
        } else if (!found.fence().isOlderThan(group.fence())) {
            group.close(conflict(Optional.of(found.fence())));
        }
    }

    /** The own position may be of an earlier fence, so the two are compared only as places in the log. */
    private boolean isForgotten(Position heard) {
        return heard.compareTo(new Position(group.fence(), position.term(), position.index())) > 0;
    }

    void hold() {
        suspend();
        lookedNanos = loop.recentNanos();
        triedNanos = loop.recentNanos();
        held = true;
        lost = false;
    }

    void suspend() {
        round++;
        looking = false;
        lookAwaited = false;
        held = false;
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
        region.witness().install(request, answer -> {
            if (own != round) {
                return;
            }
            switch (answer) {
                case Witness.Installed _ -> then.run();
                case Witness.Refused(Optional<Fence> current, Optional<Position> _) -> {
                    if (isLoss(current)) {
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
                            + " its adapter has lost data, rebuild that from the provider's records and run 'larkspur recover'",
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
                        + " has heard calls that this shard does not know of. The nodes' folders are older than those calls"
                : region.name()
                        + " holds a fence that this shard did not draw. Either the nodes' folders are old, or a copy of the"
                        + " cluster has run";
    }
}
