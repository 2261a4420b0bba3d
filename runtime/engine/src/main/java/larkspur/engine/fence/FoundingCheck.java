package larkspur.engine.fence;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import larkspur.platform.Loop;

/**
 * Keeps a new group from serving until it is known to be the only one of its name. Its empty folders may be a copy from before the first
 * start, and they can't say which witnesses have heard the true group since.
 *
 * <p>So every group gets its first fence at one provider, the {@linkplain RegionList#anchor anchor}, before it asks any other or serves.
 * Only one copy can get that, and a cluster can still be founded while another provider is down. A group that has no lease at the anchor
 * waits for all of its shard's fences instead. The rule is checked in tests/models/founding.pml.
 */
final class FoundingCheck implements StartCheck {
    private final GroupFence group;
    private final Loop loop;
    private final Runnable onPassed;
    private final long beganNanos;
    private final Set<RegionFence> asked = new HashSet<>();
    private boolean over;

    FoundingCheck(GroupFence group, Loop loop, Runnable onPassed) {
        this.group = group;
        this.loop = loop;
        this.onPassed = onPassed;
        this.beganNanos = loop.nanoTime();
    }

    @Override
    public void start() {
        askThoseDue();
        loop.execute(this::review);
        loop.schedule(ColdStartCheck.PATIENCE, this::review);
    }

    @Override
    public void stop() {
        over = true;
    }

    @Override
    public void review() {
        if (over) {
            return;
        }
        askThoseDue();
        if (awaited().isEmpty() && (!group.anchors().isEmpty() || group.haveSiblingsTheirFences())) {
            stop();
            onPassed.run();
        }
    }

    private void askThoseDue() {
        List<RegionFence> due = isAnchored() ? group.regions() : group.anchors();
        due.stream().filter(region -> !region.isHeld() && asked.add(region)).forEach(RegionFence::ask);
    }

    private boolean isAnchored() {
        return group.anchors().stream().allMatch(RegionFence::isHeld);
    }

    private List<RegionFence> awaited() {
        return (isAnchored() ? group.regions() : group.anchors())
                .stream()
                        .filter(region -> !region.isHeld() && !isLeftOut(region))
                        .toList();
    }

    /** Another provider that answers is still heard out, in case the anchor's adapter has lost its fences. */
    private boolean isLeftOut(RegionFence region) {
        return !group.anchors().isEmpty()
                && isAnchored()
                && (region.lastFailed().isPresent()
                        || loop.nanoTime() - beganNanos >= ColdStartCheck.PATIENCE.toNanos());
    }

    @Override
    public boolean hasFoundARunningCopy() {
        return false;
    }

    @Override
    public boolean isOnTime() {
        return obstacle().isEmpty() && loop.nanoTime() - beganNanos < ColdStartCheck.USUAL_LENGTH.toNanos();
    }

    @Override
    public String waitsFor() {
        return obstacle().orElseGet(() -> ColdStartCheck.firstAwaited(awaited()));
    }

    private Optional<String> obstacle() {
        return ColdStartCheck.firstFailure(awaited());
    }
}
