package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import java.util.SplittableRandom;
import larkspur.platform.StorageFailure;
import larkspur.storage.DiskFull;
import larkspur.storage.FrameWrite;
import larkspur.storage.Position;
import larkspur.storage.SharedLog;
import larkspur.storage.Worker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The first change is the frame's write, and the second its sync. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aFrameThatFailedOnTheSyncThreadNeverCountsAsDurable(int change) {
        SharedLog log = start();
        disk.failAtChange(change);
        assertNothingCountsAfterFailure(log, 100);
    }

    @Test
    void norDoesOneThatFoundTheDiskFull() {
        SharedLog log = start();
        disk.setCapacity(disk.usedBytes());
        assertNothingCountsAfterFailure(log, 1 << 17);
    }

    private void assertNothingCountsAfterFailure(SharedLog log, int entryBytes) {
        log.group("a").append(new Position(1, 1), ByteString.copyFrom(new byte[entryBytes]), 0);
        log.whenSynced(() -> fail("An answer has left"));
        FrameWrite write = log.beginSync();
        assertThatThrownBy(write::complete).isInstanceOf(StorageFailure.class);
        disk.setCapacity(Long.MAX_VALUE);

        log.group("a").vote(2, 1);
        assertThatThrownBy(log::sync).isInstanceOf(StorageFailure.class).isNotInstanceOf(DiskFull.class);
        assertThatThrownBy(() -> log.finishSync(write)).isInstanceOf(StorageFailure.class);
        assertThat(log.group("a").syncedIndex()).isZero();
        assertThat(log.syncedFrame()).isZero();
    }
}
