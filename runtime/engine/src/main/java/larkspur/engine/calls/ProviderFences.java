package larkspur.engine.calls;

import java.util.Comparator;
import java.util.List;
import larkspur.engine.fence.FenceWait;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.Region;
import larkspur.engine.fence.RegionFence;
import larkspur.spi.Subject;

/** A group's fences at the regions of one provider. */
public final class ProviderFences {
    private final GroupFence group;
    private final Provider provider;
    private final List<RegionFence> regions;

    public ProviderFences(GroupFence group, Provider provider) {
        this.group = group;
        this.provider = provider;
        this.regions = group.regions().stream()
                .filter(fence -> provider.regions().stream()
                        .anyMatch(region -> region.name().equals(fence.region().name())))
                .toList();
    }

    List<RegionFence> regions() {
        return regions;
    }

    boolean holdsNone() {
        return regions.stream().noneMatch(RegionFence::isHeld);
    }

    FenceWait shortestWait() {
        RegionFence region = regions.stream()
                .min(Comparator.comparing(RegionFence::awaitedFor))
                .orElseThrow();
        return new FenceWait(region.awaitedFor(), region.lastFailed(), region.error());
    }

    /** The other regions that may have had the subject under an earlier list. */
    List<RegionFence> formerOf(Subject subject) {
        if (group.movedThrough() == 0 || provider.stampOf(subject) > group.movedThrough()) {
            return List.of();
        }
        Region present = of(subject).region();
        return group.regions().stream()
                .filter(fence -> group.isFormer(fence.region())
                        && fence.region().provider().equals(present.provider())
                        && fence.region().number() != present.number())
                .toList();
    }

    RegionFence of(Subject subject) {
        return regions.size() == 1
                ? regions.getFirst()
                : regions.stream()
                        .filter(fence -> fence.region().number() == provider.regionOf(subject))
                        .findAny()
                        .orElseThrow();
    }
}
