package larkspur.engine.calls;

import java.util.Comparator;
import java.util.List;
import larkspur.engine.fence.FenceWait;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.Origin;
import larkspur.engine.fence.RegionFence;
import larkspur.spi.Subject;

/** A group's fences at the regions of one provider. */
public final class ProviderFences {
    private final Provider provider;
    private final List<RegionFence> regions;

    public ProviderFences(GroupFence group, Provider provider) {
        this.provider = provider;
        this.regions = group.regions().stream()
                .filter(fence -> provider.regions().stream()
                        .anyMatch(region -> region.name().equals(fence.region().name())))
                .toList();
    }

    /** For a request about the subject that leaves now. */
    public Origin originOf(Subject subject) {
        return of(subject).origin();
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

    RegionFence of(Subject subject) {
        return regions.size() == 1
                ? regions.getFirst()
                : regions.stream()
                        .filter(fence -> fence.region().number() == provider.regionOf(subject))
                        .findAny()
                        .orElseThrow();
    }
}
