package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.directory.v1.ChangeSettings;
import larkspur.directory.v1.Command;
import larkspur.platform.Releases;
import larkspur.platform.v1.Release;
import org.junit.jupiter.api.Test;

class ClusterVersionTest {
    private static final int FIRST = Releases.CURRENT.getNewestVersion();
    private static final Release NEXT = Releases.of("next", FIRST, FIRST + 1);
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
    private static final Directory.Outcome DONE = new Directory.Done();

    private Town town = new Town(1, 3);

    @Test
    void theClusterVersionRisesOnlyWhenAskedAndOnceEveryNodeSpeaksIt() {
        restart(NEXT, List.of(0, 1));
        assertRefused(FIRST + 1, "node 2 runs release " + Releases.CURRENT.getName());
        restart(NEXT, FOUNDERS);
        assertThat(versions()).containsOnly(FIRST);
        assertRefused(FIRST + 2, "node 0 runs release next");
        assertRefused(FIRST + 1 + (1L << 32), "node 0 runs release next");

        assertThat(set(FIRST + 1)).isEqualTo(DONE);

        town.run(1);
        assertThat(versions()).containsOnly(FIRST + 1);
        restart(NEXT, FOUNDERS);
        assertRefused(FIRST, "can't be lowered");
        assertThat(versions()).containsOnly(FIRST + 1);
    }

    @Test
    void aSilentNodeHoldsItBackUntilThatNodeIsDrained() {
        town.join(0, 3);
        town.awaitSettledOn(0, 1, 2, 3);
        restart(NEXT, List.of(0, 1, 2, 3));
        town.cluster.kill(3);
        town.run(8);
        assertRefused(FIRST + 1, "node 3 is silent");

        DirectoryTest.drain(town, 0, 3);
        town.awaitSettledOn(0, 1, 2);

        assertThat(set(FIRST + 1)).isEqualTo(DONE);
    }

    @Test
    void anOldReleaseOnAnOldDiskStopsByNameBeforeItLeadsAnything() {
        var old = town.backUp(2);
        restart(NEXT, FOUNDERS);
        assertThat(set(FIRST + 1)).isEqualTo(DONE);
        town.restore(old, List.of(2));
        town.leaders.clear();

        restart(Releases.CURRENT, List.of(2));

        assertThat(town.stopped).containsOnlyKeys(2);
        assertThat(town.stopped.get(2)).contains("cluster version " + (FIRST + 1), "too old");
        assertThat(town.leaders).doesNotContain(2);
        town.awaitCounting();
    }

    @Test
    void dataOfAVersionThatIsNoLongerSpokenIsRaisedOnceAllNodesStartOnTheLaterRelease() {
        restart(Releases.of("much later", FIRST + 1, FIRST + 2), FOUNDERS);

        assertThat(FOUNDERS)
                .map(node -> ClusterVersion.in(town.clusterMap(node).settings()))
                .containsOnly(FIRST + 1);
        assertThat(town.stopped).isEmpty();
    }

    private void restart(Release release, List<Integer> nodes) {
        nodes.forEach(node -> town.releases.put(node, release));
        nodes.forEach(town.cluster::kill);
        nodes.forEach(town.cluster::start);
        town.run(10);
    }

    private List<Integer> versions() {
        return FOUNDERS.stream()
                .map(node -> town.directory(node).clusterVersion())
                .toList();
    }

    private void assertRefused(long version, String cause) {
        assertThat(set(version))
                .isInstanceOfSatisfying(
                        Directory.Refused.class,
                        refused -> assertThat(refused.reason()).contains(cause));
    }

    private Directory.Outcome set(long version) {
        return town.submit(
                0,
                Command.newBuilder()
                        .setChangeSettings(ChangeSettings.newBuilder()
                                .setNumber(town.clusterMap(0).settings().getNumber())
                                .putByName(ClusterVersion.NAME, ClusterVersion.settingOf(version))));
    }
}
