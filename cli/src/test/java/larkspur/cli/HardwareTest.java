package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class HardwareTest {
    private static final long GIB = 1 << 30;
    private static final List<Integer> CORES = List.of(0, 1, 2, 3, 8, 9, 10, 11);

    @Test
    void aNodeNeedsACoreAndAboutFourGib() {
        assertThat(new Hardware(8, CORES, 31 * GIB, "").nodesThatFit()).isEqualTo(8);
        assertThat(new Hardware(8, CORES, 15 * GIB, "").nodesThatFit()).isEqualTo(4);
        assertThat(new Hardware(2, CORES, 64 * GIB, "").nodesThatFit()).isEqualTo(2);
        assertThat(new Hardware(8, CORES, 2 * GIB, "").nodesThatFit()).isEqualTo(1);
        assertThatThrownBy(() -> new Hardware(8, CORES, 8 * GIB, "").requireRoomFor(8))
                .hasMessageContaining("fewer --processes");
    }

    @Test
    void nodesGetCoresOfTheirOwnOnlyIfThereAreEnough() {
        Hardware hardware = new Hardware(8, CORES, 32 * GIB, "-Xmx1g");

        assertThat(hardware.pinned(1, 3, List.of("node"))).containsExactly("taskset", "--cpu-list", "2,3,8", "node");
        assertThat(hardware.pinned(7, 8, List.of("node"))).containsExactly("taskset", "--cpu-list", "11", "node");
        assertThat(hardware.pinned(0, 9, List.of("node"))).containsExactly("node");
        assertThat(hardware.environment(8, 0).get("LARKSPUR_JAVA_OPTS"))
                .startsWith("-XX:MaxRAM=" + 4 * GIB)
                .endsWith("-Xmx1g");
    }
}
