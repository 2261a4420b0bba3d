package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A disk that is so full for a while that not even an empty file or a folder can be made. */
class NoRoomForNamesTest {
    private final Office office = new Office(1, 3, Office.TINY);

    /** Returns a copy of the disk from before that start. */
    private SimulatedDisk restartWithoutRoomForASecond(int node) {
        office.run(5);
        office.cluster.kill(node);
        SimulatedDisk disk = office.cluster.disk(node);
        SimulatedDisk before = disk.backUp();
        disk.setRoomForNames(false);
        office.cluster.start(node);
        office.run(1);
        disk.setRoomForNames(true);
        office.run(3);
        return before;
    }

    @Test
    void theLogFromBeforeSuchAStartIsRefusedOnceThereHasBeenRoom() {
        SimulatedDisk stale = restartWithoutRoomForASecond(2);
        office.cluster.kill(2);
        SimulatedDisk disk = office.cluster.disk(2);
        assertThat(disk.list("log-id")).hasSize(1).isNotEqualTo(stale.list("log-id"));
        List.of("stores", "log-id").forEach(stale::delete);
        disk.delete("log");
        disk.overlay(stale);

        assertThatThrownBy(() -> office.cluster.start(2)).hasMessageContaining("is not the one");
    }

    @Test
    void theEpochOfSuchAStartIsNotedOnceThereIsRoom() {
        SimulatedDisk before = restartWithoutRoomForASecond(2);

        assertThat(epochs(office.cluster.disk(2))).hasSize(1).isNotEqualTo(epochs(before));
    }

    private static List<String> epochs(SimulatedDisk disk) {
        return disk.list("stores/test-0").stream()
                .filter(name -> name.startsWith("epoch-"))
                .toList();
    }

    @Test
    void aSnapshotThatCannotBeExportedIsSentLater() {
        office.run(30);
        office.cluster.kill(2);
        office.cluster.disk(2).wipe();
        List<SimulatedDisk> sources = List.of(office.cluster.disk(0), office.cluster.disk(1));
        sources.forEach(disk -> disk.setRoomForNames(false));
        office.cluster.start(2);
        office.run(3);
        assertThat(office.isReady(2)).isFalse();
        assertThat(List.of(0, 1)).allMatch(office::isReady);

        sources.forEach(disk -> disk.setRoomForNames(true));
        office.checkEveryReplica();
    }
}
