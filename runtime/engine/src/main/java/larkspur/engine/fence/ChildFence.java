package larkspur.engine.fence;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.replication.GroupId;
import larkspur.spi.Fence;

/**
 * The first fence of a shard that is yet to be split off. The parent installs it before it replaces its own. So a recovery of an earlier copy
 * either finds the child's name, or fails to replace the parent's fence. Nothing is stored until then, and a name that is given up has no calls.
 */
public final class ChildFence {
    private final GroupFence parent;
    private final GroupId group;
    private final String name;
    private final Fence fence;

    public ChildFence(GroupFence parent, GroupId group, RandomGenerator random) {
        this.parent = parent;
        this.group = group;
        this.name = CallerNames.draw(parent.range().nextChild(), random);
        this.fence = parent.fence().next(parent.fence().timeline(), random);
    }

    /** What stands in place of a child's first fence once its parent has revoked that. Nobody calls under it, and no child replaces it. */
    public static Fence revoked(Fence first) {
        return new Fence(first.timeline(), first.starts() + 1, first.random());
    }

    /** A provider refuses this revocation if the child has ever run. */
    static Witness.Installation revocation(String caller, Fence first) {
        return new Witness.Installation(caller, revoked(first), List.of(first), false, Optional.empty());
    }

    /** Asks every region once, and calls back with whether all have taken it. */
    public void install(Consumer<Boolean> then) {
        install(parent.regions().iterator(), then);
    }

    /** Call it once all have. */
    public void beginSplit() {
        parent.beginSplit(name, fence);
    }

    /** Whether the parent has been recovered since it was drawn, which replaces it at the providers. */
    public boolean isOutdated() {
        return fence.timeline() != parent.fence().timeline();
    }

    private void install(Iterator<RegionFence> regions, Consumer<Boolean> then) {
        if (!regions.hasNext()) {
            then.accept(true);
            return;
        }
        Region region = regions.next().region();
        region.witness()
                .install(
                        new Witness.Installation(
                                parent.names().of(name, group, region), fence, List.of(), true, Optional.empty()),
                        answer -> {
                            if (answer instanceof Witness.Installed) {
                                install(regions, then);
                            } else {
                                then.accept(false);
                            }
                        });
    }
}
