package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterLineageTest {
    @Test
    void twoClustersWithOneSecretHaveLineagesOfTheirOwn() {
        assertThat(lineageOf("71830ae66bbda1dd", "secret")).isNotEqualTo(lineageOf("0fceb06ce4a282b2", "secret"));
    }

    @Test
    void everyUpgradeOfABackupFromBeforeIdsHasTheSameLineage() {
        assertThat(lineageOf("upgraded", "secret"))
                .matches("[0-9a-f]{16}")
                .isEqualTo(lineageOf("upgraded-71830ae66bbda1dd", "secret"))
                .isEqualTo(lineageOf("upgraded-0fceb06ce4a282b2", "secret"))
                .isNotEqualTo(lineageOf("upgraded", "another secret"));
    }

    private static String lineageOf(String clusterId, String secret) {
        return new ClusterLineage(() -> clusterId, () -> 0, () -> false, secret).id();
    }
}
