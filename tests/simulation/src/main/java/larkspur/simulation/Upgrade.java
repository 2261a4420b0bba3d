package larkspur.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import larkspur.api.SettingsAccess;
import larkspur.api.Topology;
import larkspur.directory.ClusterVersion;
import larkspur.platform.Releases;
import larkspur.platform.v1.Release;

/**
 * The operator who restarts the nodes of a cluster at version 5 or 6 on the new release, one at a time, and then raises its version. The
 * earlier release is today's code, which says that it knows no later version.
 */
final class Upgrade {
    static final Release EARLIER = Releases.of("0.5.0", 5, 5);
    static final Release LAST = Releases.of("0.6.0", 5, 6);

    private static final String NEWEST = Integer.toString(Releases.CURRENT.getNewestVersion());

    private final World world;
    private final Dice dice;

    Upgrade(World world, Dice dice) {
        this.world = world;
        this.dice = dice;
    }

    static Release firstReleaseOf(long seed) {
        return seed % 2 == 0 ? EARLIER : LAST;
    }

    /** Takes the next steps, until the upgrade is over or is to pause. */
    void goOn(BooleanSupplier atWork) {
        Fleet fleet = world.fleet;
        int version = ClusterVersion.in(fleet.newestMap().settings());
        if (!atWork.getAsBoolean() || version == 0 || version == Releases.CURRENT.getNewestVersion()) {
            return;
        }
        List<Integer> left = fleet.onTheEarlierRelease();
        if (left.isEmpty()) {
            int node = dice.pick(fleet.inService());
            fleet.cluster()
                    .process(node)
                    .loop()
                    .execute(() -> fleet.node(node)
                            .cluster()
                            .settingsAccess()
                            .change(Map.of("cluster_version", NEWEST), SettingsAccess.Requester.UNNAMED, result -> {
                                if (result instanceof Topology.Done) {
                                    world.story.tell("the cluster version is raised");
                                    world.story.count("cluster versions raised", 1);
                                }
                            }));
        } else {
            fleet.upgrade(dice.pick(left));
        }
        world.simulation.loop().schedule(dice.upTo(Duration.ofSeconds(1)), () -> goOn(atWork));
    }
}
