package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.News;
import larkspur.platform.Releases;
import larkspur.replication.Store;
import larkspur.replication.v1.LogPosition;
import org.junit.jupiter.api.Test;

class DirectoryLeaderTest {
    @Test
    void aJoinThatSharesItsEntryWithANewEraReachesTheLeadersOwnMap() {
        Town town = new Town(1, 1);
        ClusterMap own = new ClusterMap(
                new Founding(IntStream.range(0, 3).mapToObj(Town::profile).toList(), 1, List.of(), Map.of()));
        List<Runnable> committed = new ArrayList<>();
        Store empty = (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "isColdStart" -> true;
                    case "whenCommitted" -> committed.add((Runnable) arguments[0]);
                    default -> false;
                });
        LocalNode self = new LocalNode(
                0,
                Town.profile(0),
                Releases.CURRENT,
                town.simulation.loop(),
                () -> Instant.EPOCH,
                town.cluster.process(0).network(),
                town.simulation.newRandom(),
                town.cluster.disk(0),
                () -> false,
                () -> Duration.ofMinutes(1));
        DirectoryLeader keeper = new DirectoryLeader(
                own,
                empty,
                LogPosition.getDefaultInstance(),
                self,
                town.cluster.stores(0).newWorker("planner"),
                new DirectoryLeader.Audience() {
                    @Override
                    public void confirm(News map) {
                        own.apply(map);
                    }

                    @Override
                    public void adopt(News news) {
                        own.apply(news);
                    }

                    @Override
                    public void afterAdopted(Runnable task) {
                        task.run();
                    }

                    @Override
                    public void brief(int node, long since) {}
                });

        keeper.execute(Command.newBuilder().setJoin(Town.profile(3)).build(), _ -> {});
        keeper.sealing();
        committed.forEach(Runnable::run);

        assertThat(own.seats()).hasSize(4);
    }
}
