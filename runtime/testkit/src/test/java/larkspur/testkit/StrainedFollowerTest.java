package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StrainedFollowerTest {
    @Test
    void itsLeadersKnowWithinASecondAndForgetAsSoon() {
        Office office = new Office(1, 3, Office.TINY);
        office.awaitLeader(0);
        office.run(5);
        List<Clerk> leaders = office.shifts.stream()
                .filter(shift -> shift.node() == 0 && !shift.clerk().isDeposed())
                .map(Office.Shift::clerk)
                .toList();
        assertThat(leaders).isNotEmpty().noneMatch(Clerk::strainsAFollower);

        for (int tenth = 0; tenth < 10; tenth++) {
            office.cluster.process(2).loop().load().noteStrain();
            office.run(0.1);
        }
        assertThat(leaders).allMatch(Clerk::strainsAFollower);

        office.run(1);
        assertThat(leaders).noneMatch(Clerk::strainsAFollower);
    }
}
