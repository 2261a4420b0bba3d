package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.node.v1.AnsweredCall;
import larkspur.node.v1.JoinResponse;
import larkspur.node.v1.Regions;
import larkspur.providers.Records;
import larkspur.spi.Fence;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionMovesTest {
    private final List<String> keysAtA = new ArrayList<>();

    /** The keys that each host has verdicts for. Any other host is down. Hosts with the same initial have the same fence. */
    private final Map<String, List<String>> hosts =
            new HashMap<>(Map.of("a", keysAtA, "a2", keysAtA, "staging", new ArrayList<>()));

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "a b, a, number",
        "a b, a b c, number",
        "a b, b a, order",
        "a b, b c, order",
        "a b, c a, order",
        "a b, a a, order",
        "a/eu a/us, a/us/ a/eu, order"
    })
    void anotherNumberOrOrderIsRefusedAndNotStored(String right, String wrong, String cause) throws Exception {
        assertThatThrownBy(() -> start(wrong, right))
                .hasMessageContainingAll("running nodes", "--warehouse-url", cause);
        start(right, null);
        assertThatThrownBy(() -> start(wrong, null))
                .hasMessageContainingAll(folder.toString(), "--warehouse-url", cause);
        start(right, null);
    }

    @Test
    void aNewAddressMustFindACallThatWasAnsweredAtTheOldOne() throws Exception {
        Regions.Builder known = start("a", null).toBuilder();
        known.getWarehouseBuilder(0)
                .setAnswered(AnsweredCall.newBuilder()
                        .setOrder(OrderRef.of("ada", 1).id())
                        .setCustomer("ada")
                        .setKey("k1"));
        new RegionsFile(folder).write(known.build());
        hosts.remove("a").add("k1");

        assertThatThrownBy(() -> start("staging", null))
                .isInstanceOf(RegionMoves.Refusal.class)
                .hasMessageContainingAll("--warehouse-url", "http://staging", "other records");
        assertThatIOException().isThrownBy(() -> start("down", null)).withMessageContaining("connection refused");
        assertThat(objection(start("a2", "a"), regions("a"))).isEmpty();
        assertThat(keysAtA).containsExactly("k1");
    }

    @Test
    void withNoKnownCallANewAddressMustShowTheOldOnesFences() throws Exception {
        assertThatThrownBy(() -> start("staging", "a")).hasMessageContaining("other records");
        assertThat(objection(start("a2", "a"), regions("a"))).isEmpty();
        assertThatIOException().isThrownBy(() -> start("down", null)).withMessageContaining("connection refused");
    }

    @Test
    void anAddressThatIsDownAndWasNeverCalledCanBeCorrectedOnAllFoundersTogether() throws Exception {
        start("typo", null);
        assertThatThrownBy(() -> start("a", "typo")).hasMessageContaining("Nothing can show");
        assertThat(objection(start("a", null), regions("typo"))).isPresent();
    }

    @Test
    void theFileOfTheLastReleaseIsTakenOverAndStillGuards() throws Exception {
        Files.writeString(folder.resolve("regions"), "1 payment:80 old:80,old:80\n");
        assertThatThrownBy(() -> start("staging/eu staging/us", null)).hasMessageContaining("Nothing can show");
        start("old/eu old/us", null);
        assertThatThrownBy(() -> start("old/us old/eu", null)).hasMessageContaining("order");
    }

    /** A folder in the place of the draft fails each write, as a full disk does. */
    @Test
    void aStartWithTheSameRegionsNeedsNoRoom() throws Exception {
        Regions stored = start("a", null);
        Files.createDirectory(folder.resolve("regions.new"));
        assertThat(start("a", "a")).isEqualTo(stored);
        assertThatThrownBy(() -> start("a2", null)).hasMessageContaining("Could not write");
    }

    @Test
    void aDamagedFileIsWrittenAfreshFromTheOtherFounders() throws Exception {
        Regions stored = start("a", null);
        byte[] sound = Files.readAllBytes(folder.resolve("regions"));
        for (int at = -1; at < sound.length; at++) {
            byte[] damaged = at < 0 ? new byte[sound.length] : sound.clone();
            damaged[Math.max(0, at)] ^= (byte) (at < 0 ? 0 : 1);
            Files.write(folder.resolve("regions"), damaged);
            assertThatThrownBy(() -> start("staging", "a")).hasMessageContaining("other records");
            assertThat(start("a", "a")).isEqualTo(stored);
        }
    }

    @Test
    void foundersThatBeganWithDifferentAddressesDoNotConnect() {
        assertThat(objection(regions("a"), regions("staging")).orElseThrow()).contains("--warehouse-url", "a:80");
        assertThat(objection(regions("a:80/"), regions("A"))).isEmpty();
    }

    @Test
    void foundersOfTheLastReleaseKeepAnAddressEach() throws Exception {
        List<Regions> upgraded = new ArrayList<>();
        for (String host : List.of("a", "a2")) {
            Files.writeString(folder.resolve("regions"), "1 payment:80 " + host + ":80\n");
            upgraded.add(start(host, null));
        }
        assertThat(objection(upgraded.get(0), upgraded.get(1))).isEmpty();
        assertThat(objectionToJoined(upgraded.get(0), regions("a2"))).isEmpty();
        assertThat(objection(upgraded.get(0), regions("staging"))).isPresent();
    }

    @Test
    void aNodeThatJoinedMayLagOneMoveBehindButNotCallOtherRecords() throws Exception {
        Regions moved = start("a2", "a");
        assertThat(objectionToJoined(moved, regions("a"))).isEmpty();
        assertThat(objectionToJoined(moved, regions("staging"))).isPresent();
    }

    @Test
    void twoNodesThatJoinedDoNotConnectIfTheyCallOtherRecords() {
        assertThat(new ProviderRegions(regions("a"), false)
                        .objectionTo(new ProviderRegions(regions("staging"), false).text()))
                .isPresent();
    }

    @Test
    void twoNodesThatJoinedMayBeOneMoveApart() throws Exception {
        JoinResponse moved =
                JoinResponse.newBuilder().setRegions(start("a2", "a")).build();
        assertThat(ProviderRegions.ofJoined(moved).objectionTo(new ProviderRegions(regions("a"), false).text()))
                .isEmpty();
    }

    private static Optional<String> objectionToJoined(Regions founders, Regions joined) {
        return new ProviderRegions(founders, true).objectionTo(new ProviderRegions(joined, false).text());
    }

    private Regions start(String own, String running) throws Exception {
        RegionMoves moves = new RegionMoves(
                new RegionsFile(folder),
                (_, url) -> new Records((request, _, then) -> then.accept(answer(url, request)), Runnable::run),
                1);
        return moves.settle(regions(own), Optional.ofNullable(running).map(RegionMovesTest::regions));
    }

    private HttpClient.Result answer(URI url, HttpRequest request) {
        List<String> keys = hosts.get(url.getHost());
        if (keys == null) {
            return new HttpClient.NotSent("connection refused");
        }
        String body;
        if (request.path().equals("/v1/lookup")) {
            body = keys.stream()
                    .map(key -> "{'key':'" + key + "','result':'nothing'}")
                    .collect(Collectors.joining(",", "{'verdicts':[", "]}"));
        } else {
            assertThat(request.path()).isEqualTo("/v1/fences");
            Fence fence = new Fence(0, 1, url.getHost().charAt(0));
            body = "{'fences':[{'caller':'c','fence':'" + fence + "'}]}";
        }
        return HttpResponse.of(200, "application/json", body.replace('\'', '"').getBytes(UTF_8));
    }

    private static Optional<String> objection(Regions one, Regions other) {
        return new ProviderRegions(one, true).objectionTo(new ProviderRegions(other, true).text());
    }

    private static Regions regions(String warehouse) {
        return ProviderRegions.of(
                List.of(URI.create("http://payment")),
                Stream.of(warehouse.split(" "))
                        .map(address -> URI.create("http://" + address))
                        .toList());
    }
}
