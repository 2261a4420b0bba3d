package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongTicksTest {
    private static final long TICK_NANOS = 25_000_000;

    @Test
    void callersWhoAskOnlyOnceInALongTickGetTheWholeRate() {
        long now = 10_000_000_000L;
        Rate rate = new Rate(() -> 3, () -> TICK_NANOS * 4 / 3).branch(4000, now);
        while (rate.allows(now)) {
            rate.spend(now);
        }

        int calls = 0;
        for (now += TICK_NANOS; rate.allows(now); calls++) {
            rate.spend(now);
        }

        assertThat(calls).isBetween(99, 101);
    }
}
