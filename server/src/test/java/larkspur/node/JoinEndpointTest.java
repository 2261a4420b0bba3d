package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.api.RecordedExchange;
import larkspur.directory.ClusterId;
import larkspur.directory.Directory;
import larkspur.directory.LocalNode;
import larkspur.directory.MapFile;
import larkspur.directory.v1.Profile;
import larkspur.node.v1.Application;
import larkspur.platform.Releases;
import larkspur.platform.Seal;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.Pace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose word node 0 takes for where node 1 is. */
class JoinEndpointTest {
    private static final String SECRET = "secret";
    private static final String CLUSTER = "shop";
    private static final String LISTED = "one.invalid:8180";
    private static final String CLAIMED = "elsewhere.invalid:8180";

    private final JoinEndpoint joinEndpoint = joinEndpoint();

    @ParameterizedTest
    @ValueSource(strings = {CLUSTER, ClusterId.NONE})
    void aNodeThatHasMovedIsDialledWhereItSaysItIs(String cluster) {
        applyAsNodeOneOf(cluster);

        assertThat(joinEndpoint.directory().peerAddress(1)).isEqualTo(CLAIMED);
    }

    /** This machine was once a founder of that cluster, which has the same secret. */
    @Test
    void anotherClustersNodeOfTheSameNumberIsNot() {
        applyAsNodeOneOf("other");

        assertThat(joinEndpoint.directory().peerAddress(1)).isEqualTo(LISTED);
    }

    private void applyAsNodeOneOf(String cluster) {
        Application application = Application.newBuilder()
                .setProfile(Profile.newBuilder()
                        .setUrl("http://elsewhere.invalid:8080")
                        .setPeer(CLAIMED))
                .setNode(1)
                .setCluster(cluster)
                .build();
        byte[] sealed = Seal.ofApplications(SECRET).close(application.toByteArray());
        List<HttpResponse> responses = new ArrayList<>();
        joinEndpoint.handle(new RecordedExchange(HttpRequest.post(JoinEndpoint.PATH, Headers.NONE, sealed), responses));
        assertThat(responses).extracting(HttpResponse::status).containsExactly(200);
    }

    private static JoinEndpoint joinEndpoint() {
        NodeSettings settings = settings();
        Simulation simulation = new Simulation(1);
        SimulatedCluster cluster = new SimulatedCluster(simulation, (_, _) -> {});
        MapFile.found(cluster.disk(0), CLUSTER);
        cluster.start(0);
        SimulatedProcess process = cluster.process(0);
        LocalNode self = new LocalNode(
                0,
                settings.profile(),
                Releases.CURRENT,
                process.loop(),
                () -> Instant.EPOCH,
                process.network(),
                simulation.newRandom(),
                cluster.disk(0),
                () -> false,
                settings.cluster()::repairAfter);
        return new JoinEndpoint(
                settings,
                true,
                () -> true,
                new Directory(settings.cluster().founding(), self, cluster.stores(0)),
                new Pace(),
                _ -> {});
    }

    private static NodeSettings settings() {
        ClusterSettings cluster = PlainSettings.of(
                List.of(
                        URI.create("http://zero.invalid:8080"),
                        URI.create("http://one.invalid:8080"),
                        URI.create("http://two.invalid:8080")),
                List.of("zero.invalid:8180", LISTED, "two.invalid:8180"),
                URI.create("http://provider.invalid:8080"));
        return new NodeSettings(
                0, NodeSettings.founder(cluster, 0), Path.of("unused"), "unused", SECRET, Optional.empty(), cluster);
    }
}
