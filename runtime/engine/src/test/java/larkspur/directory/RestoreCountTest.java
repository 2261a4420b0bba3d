package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

class RestoreCountTest {
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

    @Test
    void aFolderThatIsMarkedTwiceBeforeAStartCountsOneRestore() {
        RestoreCount.mark(disk);
        RestoreCount.mark(disk);
        assertThat(new RestoreCount(disk).count()).isOne();
        assertThat(new RestoreCount(disk).count()).isOne();
    }

    @Test
    void aMarkGoesBeyondTheHighestCountThatTheNodeHasHeard() {
        RestoreCount count = new RestoreCount(disk);
        count.raiseTo(10);
        count.raiseTo(9);
        RestoreCount.mark(disk);
        assertThat(new RestoreCount(disk).count()).isEqualTo(11);
    }
}
