package larkspur.node;

import static larkspur.node.KeyedCluster.FIRST_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import larkspur.directory.v1.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new cluster takes its settings only from founders that agree. */
class FirstSettingsTest {
    private static final String MISTYPED = "a-mistyped-storefront-key";
    private static final List<Integer> THREE = List.of(0, 1, 2);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void foundersWhoseOptionsDifferStayUnreadyAndNameTheOptionUntilItIsCorrected(int wrong) {
        List<String> keys = new ArrayList<>(List.of(FIRST_KEY, FIRST_KEY, FIRST_KEY));
        keys.set(wrong, MISTYPED);
        KeyedCluster cluster = new KeyedCluster(3, keys);

        for (int founder : THREE) {
            assertThat(cluster.get(founder, "/readyz", "").status()).isEqualTo(503);
            assertThat(cluster.get(founder, "/readyz", "").text())
                    .contains("different values of --storefront-key (nodes ", "[" + wrong + "]")
                    .doesNotContain("--operator-key", MISTYPED, FIRST_KEY);
        }
        assertThat(cluster.statuses(THREE, FIRST_KEY)).containsOnly(503);
        assertThat(cluster.statuses(THREE, MISTYPED)).containsOnly(503);

        cluster.roll(List.of(wrong), FIRST_KEY);

        assertThat(cluster.statuses(THREE, FIRST_KEY)).containsOnly(200);
        assertThat(cluster.statuses(THREE, MISTYPED)).containsOnly(401);
        THREE.forEach(founder ->
                assertThat(cluster.get(founder, "/readyz", "").status()).isEqualTo(200));
    }

    @Test
    void theOthersGoOnOnceAFounderThatNeverStartedHasBeenDrained() {
        KeyedCluster cluster = new KeyedCluster(4, List.of(FIRST_KEY, FIRST_KEY, FIRST_KEY));

        cluster.submit(Command.newBuilder().setDrain(3));
        cluster.run(5);

        assertThat(cluster.statuses(THREE, FIRST_KEY)).containsOnly(200);
    }

    /** Nodes 0 to 2 hold the directory and three of the shards, so they could work without the others. */
    @Test
    void theFirstStartWaitsForEveryFounder() {
        KeyedCluster cluster = new KeyedCluster(6, List.of(FIRST_KEY, FIRST_KEY, FIRST_KEY));

        assertThat(cluster.statuses(THREE, FIRST_KEY)).containsOnly(503);
        assertThat(cluster.get(0, "/readyz", "").text()).contains("once all founders have started", "[3, 4, 5]");

        List.of(3, 4, 5).forEach(founder -> cluster.start(founder, FIRST_KEY));
        cluster.run(20);

        assertThat(cluster.statuses(List.of(0, 1, 2, 3, 4, 5), FIRST_KEY)).containsOnly(200);
    }
}
