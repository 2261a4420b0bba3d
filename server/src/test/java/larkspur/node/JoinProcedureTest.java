package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.directory.ClusterId;
import larkspur.directory.History;
import larkspur.directory.MapFile;
import larkspur.directory.v1.News;
import larkspur.directory.v1.Profile;
import larkspur.directory.v1.Settings;
import larkspur.node.v1.Application;
import larkspur.node.v1.JoinResponse;
import larkspur.platform.Releases;
import larkspur.platform.Seal;
import larkspur.storage.FileDisk;
import larkspur.transport.Trust;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a node that has joined gets the founders' and providers' addresses when it starts again. */
class JoinProcedureTest {
    private static final String SECRET = "secret";
    private static final URI OLD_PROVIDER = URI.create("http://old.invalid:8080");
    private static final URI NEW_PROVIDER = URI.create("http://new.invalid:8080");

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<Application> applications = new CopyOnWriteArrayList<>();

    @TempDir
    Path folder;

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void aJoinedNodeStartsWithoutAFounderAndGoesOnAskingForOne() throws Exception {
        HttpServer founder = server();
        answer(founder, 4, welcome(founder, NEW_PROVIDER).setFirstHand(true));
        JoinProcedure joiner = joiner(founder);
        joiner.remember(welcome(founder, OLD_PROVIDER).build());

        JoinResponse welcome = joiner.enter(Trust.SYSTEM);
        List<URI> providers = new ArrayList<>(List.of(providerOf(welcome)));
        new JoinState(joiner, welcome, Trust.SYSTEM).awaitFounder(later -> providers.add(providerOf(later)));

        assertThat(providers).containsExactly(OLD_PROVIDER, NEW_PROVIDER);
    }

    @Test
    void aMemberLeadsAJoinedNodeToFoundersThatHaveMoved() throws Exception {
        HttpServer oldAddress = server();
        HttpServer founder = server();
        HttpServer member = server();
        answer(founder, 0, welcome(founder, NEW_PROVIDER).setFirstHand(true));
        answer(member, 0, welcome(founder, OLD_PROVIDER));
        JoinResponse stored = welcome(oldAddress, OLD_PROVIDER).build();

        JoinResponse welcome = joiner(member).askFounders(stored, Trust.SYSTEM).orElse(stored);

        assertThat(providerOf(welcome)).isEqualTo(NEW_PROVIDER);
    }

    /** A founder that was drained has left its machine to another cluster with the same secret. */
    @ParameterizedTest
    @ValueSource(strings = {ClusterId.NONE, "other"})
    void aJoinedNodeTakesNoAddressesFromAFounderThatIsNotOfItsCluster(String foundersCluster) throws Exception {
        HttpServer founder = server();
        answer(
                founder,
                0,
                welcome(founder, NEW_PROVIDER)
                        .setFirstHand(true)
                        .setMap(News.newBuilder().setCluster(foundersCluster)));
        JoinProcedure joiner = joiner(founder, "shop");
        joiner.remember(welcome(founder, OLD_PROVIDER)
                .setMap(News.newBuilder().setCluster("shop"))
                .build());

        JoinResponse welcome = joiner.enter(Trust.SYSTEM);

        assertThat(providerOf(welcome)).isEqualTo(OLD_PROVIDER);
        assertThat(joiner.askFounders(welcome, Trust.SYSTEM)).isEmpty();
    }

    /** Otherwise another cluster at a founder's old address would take it for its own node of that number. */
    @Test
    void aJoinedNodeNamesItsClusterWheneverItAsksForSettings() throws Exception {
        HttpServer founder = server();
        JoinResponse.Builder welcome =
                welcome(founder, OLD_PROVIDER).setMap(News.newBuilder().setCluster("shop"));
        answer(founder, 0, welcome);
        JoinProcedure joiner = joiner(founder, "shop");
        joiner.remember(welcome.build());

        joiner.askFounders(joiner.enter(Trust.SYSTEM), Trust.SYSTEM);

        assertThat(applications).extracting(Application::getCluster).containsOnly("shop");
    }

    /** No founder runs, and the member that answers is on an old disk. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJoinedNodeKeepsItsProvidersIfAMembersSettingsAreOlder(boolean memberIsConfirmed) throws Exception {
        HttpServer founder = server();
        HttpServer member = server();
        answer(
                member,
                0,
                welcome(founder, OLD_PROVIDER).setMap(map(1, OLD_PROVIDER)).setConfirmed(memberIsConfirmed));
        JoinProcedure joiner = joiner(member);
        joiner.remember(welcome(founder, OLD_PROVIDER).setFirstHand(true).build());
        store(map(2, NEW_PROVIDER));

        JoinResponse welcome = joiner.enter(Trust.SYSTEM);

        assertThat(providerOf(welcome)).isEqualTo(NEW_PROVIDER);
        assertThat(RegionUrls.of(welcome.getRegions().getPaymentList()).urls()).containsExactly(NEW_PROVIDER);
        assertThat(welcome.getFirstHand()).isFalse();
    }

    @Test
    void aJoinedNodeOnAnOldDiskTakesTheProvidersOfAMemberWithLaterSettings() throws Exception {
        HttpServer founder = server();
        HttpServer member = server();
        answer(member, 0, welcome(founder, NEW_PROVIDER).setMap(map(2, NEW_PROVIDER)));
        JoinProcedure joiner = joiner(member);
        joiner.remember(welcome(founder, OLD_PROVIDER).build());
        store(map(1, OLD_PROVIDER));

        assertThat(providerOf(joiner.enter(Trust.SYSTEM))).isEqualTo(NEW_PROVIDER);
    }

    @Test
    void aJoinedNodeDoesNotTakeTheProvidersOfAnotherClustersNode() throws Exception {
        HttpServer other = server();
        answer(
                other,
                0,
                welcome(other, NEW_PROVIDER).setMap(map(2, NEW_PROVIDER).setCluster("other")));
        JoinProcedure joiner = joiner(other, "shop");
        joiner.remember(welcome(other, OLD_PROVIDER)
                .setMap(News.newBuilder().setCluster("shop"))
                .build());

        assertThat(providerOf(joiner.enter(Trust.SYSTEM))).isEqualTo(OLD_PROVIDER);
    }

    private static News.Builder map(long settingsNumber, URI provider) {
        Settings.Builder settings = Settings.newBuilder().setNumber(settingsNumber);
        RegionUrls regions = new RegionUrls(List.of(provider));
        for (ProviderKind kind : ProviderKind.values()) {
            settings.putByName(kind.option, ProviderSettings.encode(kind, regions, regions));
        }
        return News.newBuilder().setVersion(settingsNumber).setSettings(settings);
    }

    private void store(News.Builder map) {
        try (FileDisk disk = new FileDisk(folder)) {
            MapFile.save(disk, map.build());
        }
    }

    private static URI providerOf(JoinResponse welcome) {
        return ClusterSettings.of(welcome).paymentUrls().getFirst();
    }

    private JoinProcedure joiner(HttpServer member) {
        return joiner(member, ClusterId.NONE);
    }

    private JoinProcedure joiner(HttpServer member, String cluster) {
        Profile profile =
                Profile.newBuilder().setUrl("http://node.invalid:8080").build();
        return new JoinProcedure(List.of(urlOf(member)), profile, folder, SECRET, new History(cluster, List.of(), 0));
    }

    private HttpServer server() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        servers.add(server);
        server.start();
        return server;
    }

    private void answer(HttpServer server, int refusals, JoinResponse.Builder welcome) {
        byte[] sealed = Seal.ofWelcomes(SECRET).close(welcome.build().toByteArray());
        AtomicInteger asked = new AtomicInteger();
        server.createContext(JoinEndpoint.PATH, exchange -> {
            try (exchange) {
                applications.add(Application.parseFrom(Seal.ofApplications(SECRET)
                        .open(exchange.getRequestBody().readAllBytes())
                        .orElseThrow()));
                if (asked.incrementAndGet() <= refusals) {
                    exchange.sendResponseHeaders(503, -1);
                } else {
                    exchange.sendResponseHeaders(200, sealed.length);
                    exchange.getResponseBody().write(sealed);
                }
            }
        });
    }

    private static URI urlOf(HttpServer server) {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private static JoinResponse.Builder welcome(HttpServer founder, URI providerUrl) {
        ClusterSettings settings = PlainSettings.of(List.of(urlOf(founder)), List.of("node.invalid:8180"), providerUrl);
        return JoinResponse.newBuilder().setRelease(Releases.CURRENT).setNode(3).setSettings(settings.toJson());
    }
}
