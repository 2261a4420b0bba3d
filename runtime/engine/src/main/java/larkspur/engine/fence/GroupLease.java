package larkspur.engine.fence;

import java.time.Duration;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import larkspur.platform.Loop;
import larkspur.spi.Position;

/** A group's lease at one region, for as long as that region is known to have one fence of the group. */
final class GroupLease implements RegionLeases.Holder {
    /** The region counts as silent once it has answered no renewal that left within this time. */
    private static final Duration SILENT_AFTER = RegionLeases.PERIOD.multipliedBy(2);

    /** An hour of an outage. */
    private static final int MOST_IN_DOUBT = 3600;

    private final GroupFence group;
    private final RegionFence region;
    private final Loop loop;

    /** The region may have any position up to this one from the group itself. */
    private Position acknowledged;

    /** Those above it that this leader has sent since. */
    private final NavigableSet<Position> inDoubt = new TreeSet<>();

    private long sentIndex = -1;
    private long heardNanos;
    private boolean hasBeenHeard;
    private boolean failed;

    GroupLease(GroupFence group, RegionFence region, Loop loop) {
        this.group = group;
        this.region = region;
        this.loop = loop;
        this.acknowledged = group.position();
        this.heardNanos = loop.nanoTime();
    }

    boolean isSilent() {
        return failed || loop.nanoTime() - heardNanos > SILENT_AFTER.toNanos();
    }

    boolean isRenewing() {
        return hasBeenHeard && !isSilent();
    }

    @Override
    public String caller() {
        return region.caller();
    }

    @Override
    public boolean hasNews() {
        return group.lastWrite().getIndex() != sentIndex;
    }

    @Override
    public Position renewing() {
        Position position = group.position();
        sentIndex = position.index();
        inDoubt.add(position);
        if (inDoubt.size() > MOST_IN_DOUBT) {
            acknowledge(inDoubt.getFirst());
        }
        return position;
    }

    private void acknowledge(Position position) {
        acknowledged = position.compareTo(acknowledged) > 0 ? position : acknowledged;
        inDoubt.headSet(acknowledged, true).clear();
    }

    @Override
    public void hear(Position sent, long sentNanos, Optional<Witness.LeaseState> before) {
        failed = before.isEmpty();
        before.ifPresent(state -> {
            heardNanos = sentNanos;
            hasBeenHeard = true;
            if (!state.fence().equals(Optional.of(sent.fence()))) {
                region.lose(state.fence());
            } else if (showsForgottenWrites(state)) {
                group.closeAsResumed(region.region());
            } else {
                acknowledge(sent);
            }
        });
        group.recordAbsences();
    }

    /**
     * Nodes that are resumed from snapshots of their memory soon write past the positions that they have lost. But the region then has a
     * position that they never sent. That shows for the lease however far they have got, and for a call until they have made a later one.
     */
    private boolean showsForgottenWrites(Witness.LeaseState state) {
        return state.previous().filter(this::wasNotSent).isPresent()
                || state.highest()
                        .filter(highest -> wasNotSent(highest) && highest.compareTo(region.lastCalledAt()) > 0)
                        .isPresent();
    }

    private boolean wasNotSent(Position stored) {
        return stored.compareTo(acknowledged) > 0 && !inDoubt.contains(stored);
    }

    @Override
    public void beat() {
        group.recordAbsences();
    }
}
