package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import larkspur.storage.GroupLog;
import larkspur.storage.SharedLog;
import larkspur.storage.Worker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first start on the folder of an earlier release, which names neither its log nor its epochs. */
class UpgradedLogTest {
    private final Office office = new Office(1, 3, Office.TINY);

    private SimulatedDisk asOfAnEarlierRelease(SimulatedDisk running) {
        SimulatedDisk disk = running.backUp();
        disk.delete("log-id");
        for (String folder : List.of("log", "stores", "stores/test-0", "stores/test-1")) {
            disk.list(folder).stream()
                    .filter(name -> name.contains("id-") || name.startsWith("epoch-"))
                    .forEach(name -> disk.delete(folder + "/" + name));
        }
        Worker idle = new Worker(office.cluster.process(0).loop(), _ -> {});
        try (SharedLog log = new SharedLog(disk, idle, Office.TINY.segmentBytes(), Office.TINY.keptSegments())) {
            log.group("@id").vote(0, GroupLog.NO_VOTE);
            log.sync();
        }
        return disk;
    }

    /** Stops all nodes, and gives node 2 that part as it was some seconds before. Returns its true disk. */
    private SimulatedDisk stopWithAnOld(String part, double seconds) {
        office.run(10);
        SimulatedDisk hidden = asOfAnEarlierRelease(office.cluster.disk(2));
        hidden.delete(part.equals("log") ? "stores" : "log");
        office.run(seconds);
        for (int node : office.nodes) {
            office.cluster.kill(node);
            office.cluster.disk(node).restore(asOfAnEarlierRelease(office.cluster.disk(node)));
        }
        SimulatedDisk disk = office.cluster.disk(2);
        SimulatedDisk mounted = disk.backUp();
        disk.delete(part);
        disk.overlay(hidden);
        return mounted;
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "stores"})
    void aLogAndRowsThatDoNotMeetAreRefusedUntilTheMountIsThere(String part) {
        SimulatedDisk mounted = stopWithAnOld(part, 30);
        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> office.cluster.start(2)).hasMessageContaining("does not go on from the rows");
        }
        office.cluster.disk(2).restore(mounted);
        office.nodes.forEach(office.cluster::start);
        office.checkEveryReplica();
    }

    /** What it would rebuild there would shut the true ones out. */
    @Test
    void aLogWithoutItsStoresIsRefusedUntilTheMountIsThere() {
        SimulatedDisk mounted = stopWithAnOld("stores", 0);
        office.cluster.disk(2).delete("stores");
        assertThatThrownBy(() -> office.cluster.start(2)).hasMessageContaining("does not go on from the rows");
        office.cluster.disk(2).restore(mounted);
        office.nodes.forEach(office.cluster::start);
        office.checkEveryReplica();
    }

    /** As for the only backup, if that was copied while the nodes ran. */
    @Test
    void aLogAndRowsThatDoNotMeetAreRefusedUntilAnOperatorVouchesForThem() {
        stopWithAnOld("log", 30);
        String file = "log-id/00000000ffffffff";
        assertThatThrownBy(() -> office.cluster.start(2)).hasMessageEndingWith(file);
        office.cluster.disk(2).open(file).close();
        office.nodes.forEach(office.cluster::start);
        office.checkEveryReplica();
    }
}
