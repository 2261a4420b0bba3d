package larkspur.intake.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HorizonTest {
    @ParameterizedTest
    @CsvSource({
        "50, 24, 50, 74", // No run is near.
        "90, 24, 90, 100",
        "100, 24, 100, 120",
        "119, 24, 100, 120",
        "120, 24, 120, 144", // The next run is longer than a period.
        "144, 24, 144, 150",
        "100, 60, 100, 150", // One sweep takes two runs.
        "119, 0, 119, 119"
    })
    void aSweepEndsWithARunUnlessAnOrderWouldWaitLongerThanAPeriod(long due, long period, long through, long next) {
        assertThat(Horizon.of(new TreeSet<>(List.of(100L, 120L, 150L)), due, period))
                .isEqualTo(new Horizon(through, next));
    }
}
