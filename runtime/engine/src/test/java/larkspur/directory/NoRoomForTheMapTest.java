package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Duration;
import larkspur.directory.v1.ChangeSettings;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.Setting;
import larkspur.platform.StorageFailure;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

class NoRoomForTheMapTest {
    @Test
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
        assertThat(stop).isNull();
        assertThat(town.clusterMap(2).seats())
                .as("it acts on no map that it has not saved")
                .hasSize(3);
        assertThat(town.directory(2).lacksSettings()).isFalse();

        disk.setCapacity(Long.MAX_VALUE);
        town.idle = false;
        town.awaitSettledOn(0, 1, 2, 3);
    }

    @Test
    void itKnowsOfSettingsThatCameAfterTheMapForWhichItHasNoRoom() {
        Town town = new Town(1, 3);
        town.idle = true;
        town.run(10);
        SimulatedDisk disk = town.cluster.disk(2);
        disk.setCapacity(disk.usedBytes());
        town.join(0, 3);
        town.run(3);

        Setting setting = Setting.newBuilder().setDigest(7).build();
        var change = ChangeSettings.newBuilder()
                .setNumber(town.clusterMap(0).settings().getNumber())
                .putByName("key", setting);
        assertThat(town.submit(0, Command.newBuilder().setChangeSettings(change)))
                .isEqualTo(new Directory.Done());
        town.run(2);
        assertThat(town.directory(2).lacksSettings()).isTrue();

        disk.setCapacity(Long.MAX_VALUE);
        town.simulation.runUntil(() -> !town.directory(2).lacksSettings(), Duration.ofMinutes(1));
        assertThat(town.clusterMap(2).settings().getByNameMap()).containsKey("key");
    }

    @Test
    void nodesWithoutAFreeByteOutlastAnElectionInTheDirectory() {
        Town town = new Town(1, 3);
        town.idle = true;
        town.run(10);
        for (int node = 1; node < 3; node++) {
            town.cluster.disk(node).setCapacity(town.cluster.disk(node).usedBytes());
        }
        town.submit(0, Command.newBuilder().setJoin(Town.profile(3)));
        town.run(2);

        Throwable stop = catchThrowableOfType(StorageFailure.class, () -> {
            town.cluster.kill(town.cluster.stores(0).leadership(Directory.GROUP).node());
            town.run(5);
        });

        assertThat(stop).isNull();

        town.cluster.disk(2).setCapacity(Long.MAX_VALUE);
        town.run(60);
        assertThat(town.submit(2, Command.newBuilder().setJoin(Town.profile(4))))
                .isEqualTo(new Directory.Done());
    }
}
