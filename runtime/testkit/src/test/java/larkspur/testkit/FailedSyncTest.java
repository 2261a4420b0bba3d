package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.SplittableRandom;
import larkspur.platform.StorageFailure;
import larkspur.storage.Position;
import larkspur.storage.SharedLog;
import larkspur.storage.Worker;
import org.junit.jupiter.api.Test;

class FailedSyncTest {
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

    private SharedLog start() {
        return new SharedLog(disk, new Worker(new Simulation(1).loop(), Runnable::run), 1 << 16, 4);
    }

    @Test
    void anEntryThatARestartFindsAfterAFailedSyncSurvivesALossOfPower() {
        SharedLog halting = start();
        halting.group("a").append(new Position(1, 1), ByteString.copyFromUtf8("order"), 0);
        disk.failNextSync();
        assertThatThrownBy(halting::sync).isInstanceOf(StorageFailure.class);

        assertThat(start().group("a").syncedIndex()).isEqualTo(1);
        disk.losePower();
        assertThat(start().group("a").syncedIndex()).isEqualTo(1);
    }
}
