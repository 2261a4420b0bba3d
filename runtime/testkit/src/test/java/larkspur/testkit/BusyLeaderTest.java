package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.platform.ShardMap;
import larkspur.replication.Assignment;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three nodes hold groups whose writes take a little of their time. A crowd then keeps the loop of the first group's leader from sleeping. */
class BusyLeaderTest {
    private static final Duration PERIOD = Duration.ofMillis(10);
    private static final ByteString ROW = ByteString.copyFromUtf8("row");

    /** What it does in each period. None of it is logged. */
    enum Crowd {
        READS,
        LISTS,
        REFUSED_ORDERS
    }

    private final Simulation simulation = new Simulation(1);
    private final List<Integer> leadersOfTheFirst = new ArrayList<>();
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            SimulatedCluster.SMALL,
            m -> m,
            (process, stores) -> IntStream.range(0, this.groups)
                    .forEach(group -> stores.place(
                            new GroupId("test", group),
                            Assignment.founding(List.of(group, (group + 1) % 3, (group + 2) % 3)),
                            store -> new Server(process, group, store))));
    private int groups = 1;
    private Consumer<Server> onFirst = _ -> {};
    private Consumer<Server> onOthers = _ -> {};

    @ParameterizedTest
    @EnumSource
    void theLeadStaysThoughItsWorkIsNotInTheLog(Crowd crowd) {
        groups = 3;
        start();
        onFirst = server -> server.serve(crowd);
        run(60);
        assertThat(leadersOfTheFirst).isEmpty();
    }

    @Test
    void anOverloadedLeaderKeepsItsOnlyGroupFromPeersThatHaveLedNothingUnlessItsHostStealsItsCore() {
        start();
        onFirst = server -> server.process.setSaturated(server.process.node() == 0);
        run(30);
        assertThat(leadersOfTheFirst).isEmpty();

        cluster.process(0).loop().load().setStolenShare(0.5);
        run(2);
        assertThat(leadersOfTheFirst).hasSize(1);
    }

    @Test
    void aLeaderThatShedsInLongTurnsKeepsItsOnlyGroupUnlessItsDiskIsSlow() {
        start();
        onFirst = server -> {
            server.refuse(1);
            server.process.spend(Duration.ofMillis(server.turns % 6 == 0 ? 40 : 0));
        };
        run(20);
        assertThat(leadersOfTheFirst).isEmpty();

        onFirst = server -> server.refuse(1);
        cluster.delaySyncs(0, Duration.ofMillis(80));
        run(3);
        assertThat(leadersOfTheFirst).hasSize(1);
    }

    @Test
    void aNodeThatIsFullWithNoMoreWorkThanItsPeersHandsItsGroupOver() {
        groups = 3;
        start();
        onFirst = server -> server.process.setSaturated(server.process.node() == 0);
        run(8);
        assertThat(leadersOfTheFirst).hasSize(1);
    }

    @Test
    void aPeerThatTurnsRequestsAwayInheritsNothingThoughItSleepsBetweenThem() {
        groups = 3;
        start();
        onOthers = server -> server.refuse(1);
        onFirst = server -> server.process.setSaturated(true);
        run(30);
        assertThat(leadersOfTheFirst).isEmpty();
    }

    @Test
    void anOverloadThatNothingCountsIsNotPassedOnByItsHeir() {
        groups = 3;
        start();
        onFirst = server -> server.process.setSaturated(true);
        run(14);
        assertThat(leadersOfTheFirst).hasSize(1);
    }

    @Test
    void anHeirKeepsTheLeadFromAPeerThatTheMapPrefersOnlyAsAnHeir() {
        start();
        onFirst = server -> server.process.spend(PERIOD.dividedBy(3));
        cluster.stores(1).setWarmingUp(true);
        run(1);
        cluster.kill(0);
        while (!leadersOfTheFirst.contains(2)) {
            run(1);
        }
        leadersOfTheFirst.clear();
        cluster.stores(1).setWarmingUp(false);
        run(30);
        assertThat(leadersOfTheFirst).isEmpty();
    }

    @Test
    void aNodeThatReturnsLeavesACrowdedGroupWhereItIsUntilTheCrowdHasGone() {
        start();
        onFirst = server -> server.serve(Crowd.READS);
        cluster.kill(0);
        run(10);
        leadersOfTheFirst.clear();
        cluster.start(0);
        run(30);
        assertThat(leadersOfTheFirst).isEmpty();

        onFirst = server -> server.process.setSaturated(false);
        run(10);
        assertThat(leadersOfTheFirst).containsExactly(0);
    }

    private void start() {
        IntStream.range(0, 3).forEach(cluster::start);
        run(15);
        assertThat(leadersOfTheFirst).endsWith(0);
        leadersOfTheFirst.clear();
    }

    private void run(int seconds) {
        for (int step = 0; step < 100 * seconds; step++) {
            IntStream.range(0, 3)
                    .filter(node -> cluster.process(node).isAlive())
                    .forEach(node -> cluster.process(node).spend(PERIOD.dividedBy(50)));
            simulation.runFor(PERIOD);
        }
    }

    private final class Server implements Store.Leader {
        private final SimulatedProcess process;
        private final int group;
        private final Store store;
        private int turns;
        private boolean deposed;

        Server(SimulatedProcess process, int group, Store store) {
            this.process = process;
            this.group = group;
            this.store = store;
            if (group == 0) {
                leadersOfTheFirst.add(process.node());
            }
            process.loop().execute(this::work);
        }

        private void work() {
            if (!deposed) {
                turns++;
                process.spend(PERIOD.dividedBy(10));
                store.put(ROW, ByteString.copyFrom(new byte[1000]));
                (group == 0 ? onFirst : onOthers).accept(this);
                process.loop().schedule(PERIOD, this::work);
            }
        }

        void serve(Crowd crowd) {
            process.setSaturated(true);
            switch (crowd) {
                case READS -> count(50);
                case LISTS -> IntStream.range(0, 400).forEach(_ -> store.get(ROW));
                case REFUSED_ORDERS -> refuse(150);
            }
        }

        void refuse(int requests) {
            count(requests);
            IntStream.range(0, requests).forEach(_ -> store.requestCounts().addRefused());
        }

        private void count(int requests) {
            IntStream.range(0, requests)
                    .forEach(bucket ->
                            store.requestCounts().add(ShardMap.unsplit(1).rangeOf(0), bucket));
        }

        @Override
        public void sealing() {}

        @Override
        public void deposed() {
            deposed = true;
            process.setSaturated(false);
        }
    }
}
