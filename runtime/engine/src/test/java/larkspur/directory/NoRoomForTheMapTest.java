package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import larkspur.platform.StorageFailure;
import larkspur.testkit.KnownFailure;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NoRoomForTheMapTest {
    @Test
    @ExpectedToFail(value = "it must save the map before it acts on it", withExceptions = KnownFailure.class)
    void aNodeWithoutAFreeByteOutlastsAChangeOfTheMap() {
        Town town = new Town(1, 3);
        town.idle = true;
        town.run(10);
        SimulatedDisk disk = town.cluster.disk(2);
        disk.setCapacity(disk.usedBytes());

        Throwable stop = catchThrowableOfType(StorageFailure.class, () -> {
            town.join(0, 3);
            town.run(2);
        });
        KnownFailure.of(() -> assertThat(stop).isNull());
    }
}
