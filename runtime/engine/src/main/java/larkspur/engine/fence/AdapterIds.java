package larkspur.engine.fence;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import larkspur.platform.Loop;

/**
 * Learns the lasting id of the adapter at each of a group's regions, for the group's fence row. An adapter counts as the region's only
 * if the same answer shows the group's present fence. Recovery reads the ids to tell whether the list of regions still leads to every
 * adapter that has the group's calls.
 */
final class AdapterIds {
    private static final Duration PAUSE = Duration.ofSeconds(5);

    private final GroupFence group;
    private final Loop loop;
    /** By region. */
    private final Map<String, Long> askedNanos = new HashMap<>();

    AdapterIds(GroupFence group, Loop loop) {
        this.group = group;
        this.loop = loop;
    }

    /** Asks the regions whose ids the row lacks. Call it several times a second. */
    void learn() {
        for (RegionFence fence : group.regions()) {
            String region = fence.region().name();
            Long asked = askedNanos.get(region);
            if (fence.isHeld()
                    && !group.adapters().containsKey(region)
                    && (asked == null || loop.nanoTime() - asked >= PAUSE.toNanos())) {
                askedNanos.put(region, loop.nanoTime());
                fence.region().witness().fences(fence.caller(), answer -> take(fence, answer));
            }
        }
    }

    private void take(RegionFence fence, Witness.FencesAnswer answer) {
        if (fence.isHeld()
                && answer instanceof Witness.Fences found
                && !found.adapter().isEmpty()
                && found.fences().stream()
                        .anyMatch(held -> held.caller().equals(fence.caller())
                                && held.fence().equals(group.fence()))) {
            group.keepAdapter(fence.region().name(), found.adapter());
        }
    }
}
