package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.api.Keys;
import larkspur.directory.ClusterId;
import larkspur.directory.History;
import larkspur.directory.v1.News;
import larkspur.directory.v1.Profile;
import larkspur.node.v1.Application;
import larkspur.node.v1.Regions;
import larkspur.node.v1.Welcome;
import larkspur.transport.Trust;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.json.JsonMapper;

/** Where a node that has joined gets its settings when it starts again. */
class ApplicantTest {
    private static final String SECRET = "secret";
    private static final long OLD_LIMIT = 100;
    private static final long NEW_LIMIT = 200;

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<Application> applications = new CopyOnWriteArrayList<>();

    @TempDir
    Path folder;

    @TempDir
    Path foundersFolder;

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void itWaitsForAFounderThatIsStartingToo() throws Exception {
        HttpServer founder = server();
        answer(founder, 4, welcome(founder, NEW_LIMIT).setFirstHand(true));
        Applicant applicant = applicant(founder);
        applicant.remember(welcome(founder, OLD_LIMIT).build());

        Welcome welcome = applicant.enter(Trust.SYSTEM, Duration.ofMinutes(5));

        assertThat(Applicant.settingsOf(welcome).backlogLimit()).isEqualTo(NEW_LIMIT);
    }

    @Test
    void aMemberLeadsItToFoundersThatHaveMoved() throws Exception {
        HttpServer oldAddress = server();
        HttpServer founder = server();
        HttpServer member = server();
        answer(founder, 0, welcome(founder, NEW_LIMIT).setFirstHand(true));
        answer(member, 0, welcome(founder, OLD_LIMIT));
        Welcome stored = welcome(oldAddress, OLD_LIMIT).build();

        Welcome welcome =
                applicant(member).withFoundersSettings(stored, Trust.SYSTEM).orElse(stored);

        assertThat(Applicant.settingsOf(welcome).backlogLimit()).isEqualTo(NEW_LIMIT);
    }

    /** A founder that was drained has left its machine to another cluster with the same secret. */
    @ParameterizedTest
    @ValueSource(strings = {ClusterId.NONE, "other"})
    void itTakesNoSettingsFromAFounderThatIsNotOfItsCluster(String foundersCluster) throws Exception {
        HttpServer founder = server();
        answer(
                founder,
                0,
                welcome(founder, NEW_LIMIT)
                        .setFirstHand(true)
                        .setMap(News.newBuilder().setCluster(foundersCluster)));
        Applicant applicant = applicant(founder, "shop");
        applicant.remember(welcome(founder, OLD_LIMIT)
                .setMap(News.newBuilder().setCluster("shop"))
                .build());

        Welcome welcome = applicant.enter(Trust.SYSTEM, Duration.ZERO);

        assertThat(Applicant.settingsOf(welcome).backlogLimit()).isEqualTo(OLD_LIMIT);
        assertThat(applicant.withFoundersSettings(welcome, Trust.SYSTEM)).isEmpty();
    }

    /** Otherwise another cluster at a founder's old address would take it for its own node of that number. */
    @Test
    void itNamesItsClusterWheneverItAsksForSettings() throws Exception {
        HttpServer founder = server();
        Welcome.Builder welcome =
                welcome(founder, OLD_LIMIT).setMap(News.newBuilder().setCluster("shop"));
        answer(founder, 0, welcome);
        Applicant applicant = applicant(founder, "shop");
        applicant.remember(welcome.build());

        applicant.withFoundersSettings(applicant.enter(Trust.SYSTEM, Duration.ZERO), Trust.SYSTEM);

        assertThat(applications).extracting(Application::getCluster).containsOnly("shop");
    }

    /** No founder runs, and the member that answers is on an old disk. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itKeepsItsSettingsIfAMembersAreOlder(boolean memberIsConfirmed) throws Exception {
        HttpServer founder = server();
        HttpServer member = server();
        answer(member, 0, welcome(founder, OLD_LIMIT).setIssuedMillis(1).setConfirmed(memberIsConfirmed));
        Applicant applicant = applicant(member);
        Regions regions = ProviderRegions.of(List.of(URI.create("http://moved.invalid")), List.of());
        Welcome stored = welcome(founder, NEW_LIMIT)
                .setIssuedMillis(2)
                .setRegions(regions)
                .setFirstHand(true)
                .build();
        applicant.remember(stored);

        Welcome welcome = applicant.enter(Trust.SYSTEM, Duration.ZERO);

        assertThat(welcome.getSettings()).isEqualTo(stored.getSettings());
        assertThat(welcome.getRegions()).isEqualTo(regions);
        assertThat(welcome.getFirstHand()).isFalse();
    }

    @Test
    void alsoIfTheFoundersClockWentBackBetweenTheTwo() throws Exception {
        HttpServer founder = server();
        HttpServer member = server();
        Welcome.Builder old = welcome(founder, OLD_LIMIT).setIssuedMillis(2);
        answer(founder, 0, welcome(founder, NEW_LIMIT).setIssuedMillis(1).setFirstHand(true));
        answer(member, 0, old);
        Applicant applicant = applicant(member);
        applicant.remember(old.build());
        applicant.remember(applicant.enter(Trust.SYSTEM, Duration.ZERO));
        founder.stop(0);

        assertThat(limitOf(applicant.enter(Trust.SYSTEM, Duration.ZERO))).isEqualTo(NEW_LIMIT);
    }

    @Test
    void itFollowsAMemberBackToSettingsThatAFounderHasPutBack() throws Exception {
        HttpServer founder = server();
        HttpServer member = server();
        Welcome first = welcome(founder, OLD_LIMIT).setIssuedMillis(1).build();
        Welcome second = given(first, welcome(founder, NEW_LIMIT).setIssuedMillis(2));
        answer(member, 0, given(second, welcome(founder, OLD_LIMIT).setIssuedMillis(3)).toBuilder());
        Applicant applicant = applicant(member);
        applicant.remember(second);

        assertThat(limitOf(applicant.enter(Trust.SYSTEM, Duration.ZERO))).isEqualTo(OLD_LIMIT);
    }

    /** It has had a new disk since, and so never saw the change that was taken back. */
    @Test
    void andKeepsThoseThoughAnOldDiskSawThemReplaced() throws Exception {
        HttpServer founder = server();
        HttpServer member = server();
        Welcome first = welcome(founder, OLD_LIMIT).setIssuedMillis(1).build();
        Welcome oldDisk = given(first, welcome(founder, NEW_LIMIT).setIssuedMillis(2));
        answer(member, 0, oldDisk.toBuilder());
        Welcome own = welcome(founder, OLD_LIMIT).setIssuedMillis(3).build();

        assertThat(applicant(member).withLaterSettings(own, List.of(), Trust.SYSTEM))
                .isEmpty();
        assertThat(SettingsOrder.isLater(own, oldDisk)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldDiskLosesToANodeThatJoinedAfterTheFoundersClockWentBack(boolean oldDiskIsConfirmed) throws Exception {
        HttpServer founder = server();
        HttpServer member = server();
        answer(member, 0, start(founder, "old").setIssuedMillis(9).setConfirmed(oldDiskIsConfirmed));
        start(founder, "old", "new");
        start(founder, "new");
        Welcome joinedSince = start(founder, "new").setIssuedMillis(2).build();
        Applicant applicant = applicant(member);
        applicant.remember(joinedSince);

        assertThat(applicant.withLaterSettings(joinedSince, List.of(), Trust.SYSTEM))
                .isEmpty();
        assertThat(applicant.enter(Trust.SYSTEM, Duration.ZERO).getSettings()).isEqualTo(joinedSince.getSettings());
    }

    @Test
    @ExpectedToFail(value = "it looks the same as a key that was put back", withExceptions = AssertionError.class)
    void andTakesThatNodesKeys() throws Exception {
        HttpServer founder = server();
        Welcome oldDisk = start(founder, "old").setIssuedMillis(9).build();
        Welcome joinedSince = start(founder, "new").setIssuedMillis(2).build();

        assertThat(SettingsOrder.isLater(joinedSince, oldDisk)).isTrue();
    }

    @Test
    void aKeyThatAFounderHasPutBackIsTaken() throws Exception {
        HttpServer founder = server();
        start(founder, "old", "new");
        Welcome without = start(founder, "new").setIssuedMillis(1).build();
        Welcome putBack = start(founder, "old", "new").setIssuedMillis(2).build();

        assertThat(SettingsOrder.isLater(putBack, without)).isTrue();
    }

    @Test
    void aKeyThatOneFounderHadByMistakeDoesNotSpread() throws Exception {
        HttpServer founder = server();
        Welcome anotherFounders = start(founder, "right").setIssuedMillis(2).build();
        Welcome mistaken = start(founder, "mistyped").setIssuedMillis(1).build();

        assertThat(SettingsOrder.mayBeLater(mistaken, anotherFounders)).isFalse();
        assertThat(SettingsOrder.isLater(
                        anotherFounders.toBuilder().setFirstHand(true).build(), mistaken))
                .isTrue();
    }

    @Test
    void aFounderOnANewDiskLearnsOfRevokedKeysFromAnother(@TempDir Path newDisk) throws Exception {
        HttpServer founder = server();
        start(founder, "old");
        Welcome running = start(founder, "new").setFirstHand(true).build();
        RevokedKeys revoked = new RevokedKeys(newDisk, SECRET);
        revoked.note(Applicant.settingsOf(running), Optional.of(running));

        assertThat(revoked.note(Applicant.settingsOf(running), Optional.empty()))
                .hasSize(1)
                .isEqualTo(running.getReplacedList());
    }

    @Test
    void aClockThatWentBackBeforeTheChangeIsNoticedToo() throws Exception {
        HttpServer founder = server();
        Welcome oldDisk = welcome(founder, OLD_LIMIT).setIssuedMillis(9).build();
        Welcome restarted = given(oldDisk, welcome(founder, OLD_LIMIT).setIssuedMillis(1));
        Welcome changed = given(restarted, welcome(founder, NEW_LIMIT).setIssuedMillis(2));

        assertThat(SettingsOrder.isLater(oldDisk, changed)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofSettingsThatAnEarlierReleaseStoredOnlyThoseOfAClusterAtWorkReplaceItsOwn(boolean atWork) throws Exception {
        HttpServer founder = server();
        HttpServer member = server();
        answer(member, 0, welcome(founder, NEW_LIMIT).setConfirmed(atWork));
        Applicant applicant = applicant(member);
        applicant.remember(welcome(founder, OLD_LIMIT).build());

        Welcome welcome = applicant.enter(Trust.SYSTEM, Duration.ZERO);

        assertThat(limitOf(welcome)).isEqualTo(atWork ? NEW_LIMIT : OLD_LIMIT);
        assertThat(welcome.hasRegions()).isFalse();
    }

    /** Its --join names only the founder, which comes up last. */
    @Test
    void onAnOldDiskItTakesTheSettingsOfANodeThatStartsLater() throws Exception {
        HttpServer founder = server();
        HttpServer other = server();
        answer(other, 0, welcome(founder, NEW_LIMIT).setIssuedMillis(2));
        answer(founder, 4, welcome(founder, NEW_LIMIT + 1).setFirstHand(true));
        Welcome old = welcome(founder, OLD_LIMIT).setIssuedMillis(1).build();
        List<Long> limits = new ArrayList<>();

        new Admission(applicant(founder), old, Trust.SYSTEM)
                .awaitFounder(() -> List.of(urlOf(other)), welcome -> limits.add(limitOf(welcome)));

        assertThat(limits).containsExactly(NEW_LIMIT, NEW_LIMIT + 1);
    }

    @Test
    void butNotThoseOfAnotherClustersNode() throws Exception {
        HttpServer other = server();
        answer(
                other,
                0,
                welcome(other, NEW_LIMIT)
                        .setIssuedMillis(2)
                        .setMap(News.newBuilder().setCluster("other")));
        Welcome own = welcome(other, OLD_LIMIT).build();

        assertThat(applicant(other, "shop").withLaterSettings(own, List.of(), Trust.SYSTEM))
                .isEmpty();
    }

    /** What a node hands on once a founder has replaced its settings with these. */
    private static Welcome given(Welcome former, Welcome.Builder founders) {
        return SettingsOrder.succeed(former, founders.setFirstHand(true).build()).toBuilder()
                .setFirstHand(false)
                .build();
    }

    /** What a founder gives out once it has started with these storefront keys. */
    private Welcome.Builder start(HttpServer founder, String... storefrontKeys) throws IOException {
        Welcome.Builder welcome =
                welcome(founder, OLD_LIMIT, new Keys(List.of(storefrontKeys), List.of("operator"), List.of()));
        return welcome.addAllReplaced(
                new RevokedKeys(foundersFolder, SECRET).note(Applicant.settingsOf(welcome.build()), Optional.empty()));
    }

    private static long limitOf(Welcome welcome) {
        return Applicant.settingsOf(welcome).backlogLimit();
    }

    private Applicant applicant(HttpServer member) {
        return applicant(member, ClusterId.NONE);
    }

    private Applicant applicant(HttpServer member, String cluster) {
        Profile profile =
                Profile.newBuilder().setUrl("http://node.invalid:8080").build();
        return new Applicant(List.of(urlOf(member)), profile, folder, SECRET, new History(cluster, List.of(), 0));
    }

    private HttpServer server() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        servers.add(server);
        server.start();
        return server;
    }

    private void answer(HttpServer server, int refusals, Welcome.Builder welcome) {
        byte[] sealed = Seal.ofWelcomes(SECRET).close(welcome.build().toByteArray());
        AtomicInteger asked = new AtomicInteger();
        server.createContext(Reception.PATH, exchange -> {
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

    private static Welcome.Builder welcome(HttpServer founder, long backlogLimit) {
        return welcome(founder, backlogLimit, Keys.of("storefront", "operator"));
    }

    private static Welcome.Builder welcome(HttpServer founder, long backlogLimit, Keys keys) {
        List<URI> provider = List.of(URI.create("http://provider.invalid:8080"));
        Duration minute = Duration.ofMinutes(1);
        ClusterSettings settings = new ClusterSettings(
                List.of(urlOf(founder)),
                List.of("node.invalid:8180"),
                1,
                Map.of(),
                provider,
                provider,
                keys,
                backlogLimit,
                minute,
                minute,
                minute,
                minute);
        return Welcome.newBuilder().setNode(3).setSettings(JsonMapper.shared().writeValueAsString(settings));
    }
}
