package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.concurrent.Executor;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Machine;
import larkspur.replication.v1.LogPosition;
import larkspur.replication.v1.Membership;
import org.junit.jupiter.api.Test;

/** A node that returns to find that a replica has been moved away. */
class DismissalTest {
    private boolean rowsDiskHangs;
    private final Office office = new Office(1, 3, Office.TINY, this::withDiskThatMayHang);

    private Machine withDiskThatMayHang(Machine machine) {
        Executor hung = _ -> {};
        return new Machine(
                machine.node(),
                machine.loop(),
                machine.ticker(),
                machine.network(),
                machine.random(),
                machine.disk(),
                machine.engine(),
                name -> rowsDiskHangs && name.equals("checkpoints")
                        ? hung
                        : machine.threads().apply(name));
    }

    private void startDismissed(int node) {
        office.cluster.start(node);
        List<Integer> others = List.of(0, 1);
        Membership moved = Membership.newBuilder()
                .addAllVoters(others)
                .setPosition(LogPosition.newBuilder().setTerm(100).setIndex(1_000_000))
                .build();
        office.cluster.stores(node).place(new GroupId("test", 0), new Assignment(others, 1, moved), _ -> {
            throw new AssertionError("It must not lead");
        });
        office.run(2);
    }

    @Test
    void startsAgainIfItIsKilledBeforeItsDiskHasCaughtUp() {
        office.run(10);
        office.cluster.kill(2);
        office.simulation.network().isolate(2);
        rowsDiskHangs = true;
        startDismissed(2);
        office.cluster.kill(2);
        rowsDiskHangs = false;

        assertThatCode(() -> startDismissed(2)).doesNotThrowAnyException();
        assertThat(office.cluster.disk(2).list("stores")).doesNotContain("test-0");
    }
}
