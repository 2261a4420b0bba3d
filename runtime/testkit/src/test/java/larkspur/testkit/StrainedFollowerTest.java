package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.platform.LoadMonitor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrainedFollowerTest {
    private final Office office = new Office(1, 3, Office.TINY);
    private List<Clerk> leaders = List.of();

    @BeforeEach
    void findLeaders() {
        office.awaitLeader(0);
        office.run(5);
        leaders = office.shifts.stream()
                .filter(shift -> shift.node() == 0 && !shift.clerk().isDeposed())
                .map(Office.Shift::clerk)
                .toList();
        assertThat(leaders).isNotEmpty().noneMatch(Clerk::strainsAFollower).noneMatch(Clerk::slowsAFollower);
    }

    @Test
    void itsLeadersKnowWithinASecondAndForgetAsSoon() {
        eachTenthOf(1, LoadMonitor::noteStrain);
        assertThat(leaders).allMatch(Clerk::strainsAFollower);

        office.run(1);
        assertThat(leaders).noneMatch(Clerk::strainsAFollower);
    }

    @ParameterizedTest
    @CsvSource({"200, 3, true", "200, 1, false", "10, 10, false"})
    void theyHearIfASalesAcceptsMissTheirLimit(int accepts, int slow, boolean misses) {
        eachTenthOf(
                3,
                load -> IntStream.range(0, accepts)
                        .forEach(accept -> load.noteAccept(accept < slow ? 60_000_000 : 20_000_000)));
        assertThat(leaders).allMatch(leader -> leader.slowsAFollower() == misses);

        office.run(3);
        assertThat(leaders).noneMatch(Clerk::slowsAFollower);
    }

    private void eachTenthOf(int seconds, Consumer<LoadMonitor> atAFollower) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            atAFollower.accept(office.cluster.process(2).loop().load());
            office.run(0.1);
        }
    }
}
