package larkspur.directory;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.platform.Releases;
import larkspur.replication.GroupId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays the same faults on three designs. Cluster version 5 has no stand-ins, 6 has them without returns, and 7 has both. */
class StandInDesignsTest {
    private static final Integer[] ALL = {0, 1, 2, 3, 4, 5};
    private static final GroupId GROUP = new GroupId("count", 1);

    private enum Story {
        RESTART_BESIDE_A_DEAD_NODE,
        RESTART_BESIDE_A_DEAD_ZONE,
        POWER_CUT_AND_THE_FIRST_NODE_STAYS_OFF,
        FIRST_NODE_RETURNS_AFTER_A_SECOND_DEATH,
        THE_SAME_AND_THE_STAND_IN_DIES,
        POWER_CUT_AND_THE_STAND_IN_STAYS_OFF
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7})
    void play(int version) {
        for (Story story : Story.values()) {
            System.out.printf("RESULT version %d, %s: %s%n", version, story, play(version, story));
        }
    }

    private static String play(int version, Story story) {
        Town town = new Town(1, 6, 2, disks -> MapFile.found(disks.apply(0), "town"), Releases.of("x", 5, version));
        for (int node : ALL) {
            town.locations.put(node, new Location("z" + node % 3, "m" + node));
            town.cluster.kill(node);
        }
        List.of(ALL).forEach(town.cluster::start);
        town.run(20);
        town.trustsEveryPeer = false;
        List<Integer> home = town.clusterMap(0).groupPlacement(GROUP).getTargetList();
        int survivor = home.get(0);
        int second = home.get(1);
        int first = home.get(2);
        town.cluster.process(first).pause();
        if (story == Story.RESTART_BESIDE_A_DEAD_ZONE) {
            town.cluster.losePower((first + 3) % 6);
        }
        town.run(7);
        GroupPlacement group = town.clusterMap(survivor).groupPlacement(GROUP);
        // Without stand-ins, some other node is lost in its place.
        int standIn = group.getRecorded().getLearnersList().stream()
                .findFirst()
                .orElse(Stream.of(ALL)
                        .filter(node -> !home.contains(node))
                        .findFirst()
                        .orElseThrow());
        switch (story) {
            case RESTART_BESIDE_A_DEAD_NODE, RESTART_BESIDE_A_DEAD_ZONE -> {
                town.cluster.losePower(second);
                town.run(2);
                town.cluster.start(second);
            }
            case FIRST_NODE_RETURNS_AFTER_A_SECOND_DEATH, THE_SAME_AND_THE_STAND_IN_DIES -> {
                town.cluster.losePower(second);
                if (story == Story.THE_SAME_AND_THE_STAND_IN_DIES) {
                    town.cluster.losePower(standIn);
                }
                town.run(3);
                town.cluster.process(first).resume();
            }
            case POWER_CUT_AND_THE_FIRST_NODE_STAYS_OFF, POWER_CUT_AND_THE_STAND_IN_STAYS_OFF -> {
                int off = story == Story.POWER_CUT_AND_THE_STAND_IN_STAYS_OFF ? standIn : first;
                List.of(ALL).forEach(town.cluster::losePower);
                town.run(2);
                Stream.of(ALL).filter(node -> node != off).forEach(town.cluster::start);
            }
        }
        for (int tenths = 1; tenths <= 300; tenths++) {
            town.simulation.runFor(Duration.ofMillis(100));
            if (town.cluster.stores(survivor).leadership(GROUP) != null) {
                return "led after " + tenths / 10.0 + " s";
            }
        }
        return "closed";
    }
}
