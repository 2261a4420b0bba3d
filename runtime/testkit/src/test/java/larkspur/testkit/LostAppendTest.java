package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Limits;
import larkspur.replication.Machine;
import larkspur.replication.Store;
import larkspur.testkit.SimulatedNetwork.Conditions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader has several appends on their way to a follower, so one that is lost has all those behind it rejected. */
class LostAppendTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final Limits ROOMY = new Limits(1 << 20, 32, 64 << 20, Duration.ofSeconds(30), 1 << 16, 8 << 20);
    private static final ByteString KEY = ByteString.copyFromUtf8("key");
    private static final ByteString VALUE = ByteString.copyFrom(new byte[1000]);

    private final Simulation simulation = new Simulation(1);
    private long bytesToNode1;

    @ParameterizedTest
    @ValueSource(ints = {500, 1000, 1500, 2000, 2500, 3000, 5000})
    void whatWasLostIsSentAgainOnce(int delayMicros) {
        simulation.network().set(new Conditions(Duration.ofNanos(1000L * delayMicros), Duration.ZERO, 0, 0));
        SimulatedCluster cluster = new SimulatedCluster(
                simulation,
                ROOMY,
                this::metered,
                (process, stores) -> stores.place(
                        new GroupId("test", 0),
                        Assignment.founding(NODES),
                        store -> new Writer(store, process.loop())));
        NODES.forEach(cluster::start);
        simulation.runFor(Duration.ofSeconds(3));
        long usual = bytesInASecond();

        simulation.network().cut(0, 1);
        simulation.runFor(Duration.ofMillis(2));
        simulation.network().heal();

        assertThat(usual).isGreaterThan(900L * VALUE.size());
        assertThat(List.of(bytesInASecond(), bytesInASecond()))
                .allMatch(bytes -> Math.abs(bytes - usual) < usual / 20, "about " + usual);
    }

    private long bytesInASecond() {
        bytesToNode1 = 0;
        simulation.runFor(Duration.ofSeconds(1));
        return bytesToNode1;
    }

    private Machine metered(Machine machine) {
        Network network = new Tap(machine.network(), (to, _, message) -> {
            bytesToNode1 += to == 1 ? message.getSerializedSize() : 0;
            return message;
        });
        return new Machine(
                machine.node(),
                machine.loop(),
                machine.ticker(),
                network,
                machine.random(),
                machine.disk(),
                machine.engine(),
                machine.threads());
    }

    /** Makes an entry every millisecond. */
    private static final class Writer extends Idler {
        private final Store store;
        private final Loop loop;
        private boolean deposed;

        Writer(Store store, Loop loop) {
            this.store = store;
            this.loop = loop;
            loop.execute(this::write);
        }

        @Override
        public void deposed() {
            deposed = true;
        }

        private void write() {
            if (!deposed) {
                store.put(KEY, VALUE);
                loop.schedule(Duration.ofMillis(1), this::write);
            }
        }
    }
}
