package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.transport.Pace.Cores;
import org.junit.jupiter.api.Test;

class IdleCoresTest {
    private static final List<String> BEFORE = List.of(
            "cpu  3 0 0 0 0 0 0 0 0 0",
            "cpu0 1 0 0 0 0 0 0 0 0 0",
            "cpu1 1 0 0 0 0 0 0 0 0 0",
            "cpu2 1 0 0 0 0 0 0 0 0 0",
            "intr 5 0 0");
    private static final List<String> AFTER = List.of(
            "cpu  93 0 20 170 5 0 5 10 0 0",
            "cpu0 1 0 0 100 0 0 0 0 0 0",
            "cpu1 41 0 20 20 5 0 5 10 0 0",
            "cpu2 51 0 0 50 0 0 0 0 0 0",
            "intr 9 0 0");

    @Test
    void onlyTheNodesCoresCountAndStolenTimeIsNotIdle() {
        assertThat(idleOf("\t1")).isEqualTo(new Cores(0.25, 0.25));
        assertThat(idleOf("1-2")).isEqualTo(new Cores(0.75, 0.125));
        assertThat(idleOf("0,2-63")).isEqualTo(new Cores(1.5, 0));
    }

    @Test
    void countersThatSayNothingLeaveACoreIdle() {
        assertThat(idleOf("7")).isEqualTo(Cores.IDLE);
        assertThat(new IdleCores("1").after(List.of())).isEqualTo(Cores.IDLE);
    }

    private static Cores idleOf(String allowed) {
        IdleCores cores = new IdleCores(allowed);
        var _ = cores.after(BEFORE);
        return cores.after(AFTER);
    }
}
