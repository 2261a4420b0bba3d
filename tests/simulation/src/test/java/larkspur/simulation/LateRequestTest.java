package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import larkspur.api.HttpApi;
import larkspur.client.ApiRequests;
import larkspur.client.FencingTokens;
import larkspur.load.Requests;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.testkit.SimulatedProcess;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Tries that outlive their callers. Node 0 leads the one shard. */
class LateRequestTest {
    private static final Duration LONG = Duration.ofMinutes(1);
    private static final Headers OPERATOR = Requests.bearer(Fleet.OPERATOR_KEY);

    private final World world = new World(1, Shop.small(LONG, Duration.ofSeconds(1), 2), Plant.NONE);
    private final ApiRequests api = new ApiRequests(Fleet.STOREFRONT_KEY);
    private final HttpRequest order = Requests.toHttp(world.shoppers.newOrder("alice"), api);

    @BeforeEach
    void start() {
        awaitNodes();
    }

    @Test
    void aTryWithATokenMakesNoOrderAfterItsKeyWasRefusedThoughTheLeaderChanges() {
        FencingTokens tokens = new FencingTokens();
        HttpRequest first = tokens.addTo(order, 0);
        refuse(first);
        world.fleet.cluster().kill(0);
        idle(5000);

        HttpResponse late = send(1, first);
        assertThat(late.text()).contains("stale_token");
        assertThat(orders()).isZero();

        assertThat(tokens.renewFrom(late, 0)).isTrue();
        assertThat(send(1, tokens.addTo(order, 0)).status()).isEqualTo(202);
    }

    @Test
    void aTokenThatWasGoodGoesStaleAtTheNextRefusal() {
        FencingTokens tokens = new FencingTokens();
        refuse(order);
        assertThat(tokens.renewFrom(send(1, tokens.addTo(order, 0)), 0)).isTrue();
        refuse(order);

        assertThat(send(1, tokens.addTo(order, 0)).text()).contains("stale_token");
    }

    @Test
    void aCallerWithoutATokenIsToldOneAndThenAcceptedWhenThereIsRoomAgain() {
        FencingTokens tokens = new FencingTokens();
        refuse(order);

        assertThat(tokens.renewFrom(send(1, order), 0)).isTrue();
        assertThat(send(1, tokens.addTo(order, 0)).status()).isEqualTo(202);
        assertThat(send(2, order).status()).isEqualTo(202);
        assertThat(orders()).isOne();
    }

    @Test
    void aRefusalOutlastsItsLeaderAndCostsOtherKeysNothing() {
        refuse(order);
        refuseManyOthers();
        world.fleet.cluster().kill(0);

        assertThat(placeTogether(20)).containsOnly(202);
        assertThat(send(1, order).text()).contains("stale_token");
        assertThat(orders()).isZero();
    }

    @Test
    void refusalsOutlastASplitAndNoOrderInFlightFailsForThem() {
        List<HttpRequest> refused = refuseManyOthers();

        assertThat(statusesDuringSplits(this::newOrder)).containsOnly(202);
        assertThat(refused.subList(0, 20)).allMatch(late -> send(1, late).text().contains("stale_token"));
    }

    @Test
    void noReplayWithAKeyFailsInASplit() {
        String path = pathOfAReplay();

        assertThat(statusesDuringSplits(
                        number -> HttpRequest.post(path, OPERATOR.with("idempotency-key", "k" + number), new byte[0])))
                .containsOnly(202);
    }

    @Test
    void noReplayWithoutAKeyFailsInASplit() {
        HttpRequest replay = HttpRequest.post(pathOfAReplay(), OPERATOR, new byte[0]);

        List<Integer> statuses = statusesDuringSplits(_ -> replay);
        assertThat(statuses).isSubsetOf(202, 503);
        assertThat(statuses).containsOnly(202);
    }

    @Test
    void everyDismissalWithoutAKeyGetsADecisionInASplit() {
        HttpRequest dismissal = HttpRequest.post(pathOfAReplay().replace("/replay", "/dismiss"), OPERATOR, new byte[0]);

        assertThat(statusesDuringSplits(_ -> dismissal)).containsOnly(409);
    }

    @Test
    void noErasureFailsInASplit() {
        assertThat(statusesDuringSplits(
                        number -> HttpRequest.post("/v1/customers/c" + number + "/erase", OPERATOR, new byte[0])))
                .containsOnly(202);
    }

    private String pathOfAReplay() {
        return Clients.pathOf(new Shop(world).placeHeldUpBy()) + "/replay";
    }

    private List<Integer> statusesDuringSplits(IntFunction<HttpRequest> requests) {
        Shop shop = new Shop(world);
        List<HeldRequest> inFlight = new ArrayList<>();
        shop.askForShards(16);
        for (int number = 0; number < 5000; number++) {
            inFlight.add(new HeldRequest(world, number % 3, requests.apply(number)).arrive());
            idle(1);
        }
        shop.awaitShards(16);
        return statusesOf(inFlight);
    }

    private List<HttpRequest> refuseManyOthers() {
        List<HttpRequest> others =
                IntStream.range(0, 1000).mapToObj(this::newOrder).toList();
        setFull(true);
        assertThat(others).allMatch(other -> send(0, other).text().contains("storage_full"));
        setFull(false);
        return others;
    }

    private List<Integer> placeTogether(int orders) {
        return statusesOf(IntStream.range(0, orders)
                .mapToObj(number -> new HeldRequest(world, 1, newOrder(number)).arrive())
                .toList());
    }

    private HttpRequest newOrder(int customer) {
        return Requests.toHttp(world.shoppers.newOrder("other-" + customer), api);
    }

    private static List<Integer> statusesOf(List<HeldRequest> sent) {
        return sent.stream()
                .map(request -> request.awaitResponse(LONG).status())
                .toList();
    }

    @Test
    void refundsThatArriveTogetherAreAccepted() {
        assertThat(statusesOfRefundsAfterRefusals(0)).containsOnly(202);
    }

    @Test
    void refundsAreAcceptedJustAfterThoseOfOtherKeysWereRefused() {
        assertThat(statusesOfRefundsAfterRefusals(1000)).containsOnly(202);
    }

    private List<Integer> statusesOfRefundsAfterRefusals(int refusals) {
        SeenOrder charged = new Shop(world).placeHeldUpBy();
        assertThat(refundTogether(charged, refusals, charged.getTotal() + 1)).allMatch(status -> status == 409);
        return refundTogether(charged, 20, 1);
    }

    private List<Integer> refundTogether(SeenOrder charged, int refunds, long amount) {
        List<HeldRequest> sent = IntStream.range(0, refunds)
                .mapToObj(number -> Clients.refunding(charged, amount + "-" + number, amount))
                .map(refund -> new HeldRequest(world, 0, Requests.toHttp(refund, api)).arrive())
                .toList();
        return statusesOf(sent);
    }

    @Test
    void aTryInAFrozenNodeMakesNoOrderAfterARefusalThoughAProxyHidesTheHangUp() {
        setFull(true);
        node(2).pause();
        new HeldRequest(world, 2, order).arrive();
        assertThat(send(0, order).text()).contains("storage_full");
        setFull(false);
        node(2).resume();

        assertThat(orders()).isZero();
    }

    @Test
    void aTryThatTheNetworkHeldUpMakesNoOrderAfterARefusal() {
        refuse(order);
        new HeldRequest(world, 0, order).arrive().hangUp();
        idle(1000);
        new HeldRequest(world, 0, order).arrive().hangUp();

        assertThat(orders()).isZero();
    }

    @Test
    void aTryWhoseHangUpNeverArrivesMakesNoOrderAfterARefusal() {
        refuse(order);
        // The first is told a token, which must not let the second in.
        for (int late = 0; late < 2; late++) {
            HeldRequest held = new HeldRequest(world, 0, order);
            assertThat(held.arrive().awaitResponse(LONG).text()).contains("stale_token");
        }

        assertThat(orders()).isZero();
    }

    @Test
    void aNodeThatWakesDropsARequestWhoseCallerHasGone() {
        node(1).pause();
        new HeldRequest(world, 1, order).arrive().hangUp();
        idle(600);
        node(1).resume();

        assertThat(orders()).isZero();
    }

    @Test
    void aNodeThatWakesServesACallerWhoStillWaits() {
        node(1).pause();
        HeldRequest waiting = new HeldRequest(world, 1, order).arrive();
        idle(600);
        node(1).resume();

        assertThat(waiting.awaitResponse(LONG).status()).isEqualTo(202);
    }

    @Test
    void aNodeThatWakesDropsARequestThatIsPastItsDeadline() {
        node(1).pause();
        HeldRequest old = new HeldRequest(world, 1, order).arrive();
        idle(6000);
        node(1).resume();

        assertThat(old.awaitResponse(LONG).text()).contains("unavailable");
        assertThat(orders()).isZero();
    }

    @Test
    void aRequestWhoseCallerHasGoneIsNotSentOnToTheNextLeader() {
        world.fleet.cluster().losePower(0);
        HeldRequest held = new HeldRequest(world, 1, order).arrive();
        idle(100);
        held.hangUp();

        assertThat(orders()).isZero();
    }

    @Test
    void aLeaderThatWakesDropsAForwardedRequestThatWasGivenUp() {
        node(0).pause();
        node(2).pause();
        assertThat(send(1, order).text()).contains("unavailable");
        idle(10_000);
        node(0).resume();
        node(2).resume();

        assertThat(orders()).isZero();
    }

    @Test
    void aTryThatAProxyHeldUpMakesNoOrderAfterARefusalWhereTokensAreRequired() {
        Wire.Server server = world.fleet.server(1);
        server.loop().execute(() -> ((HttpApi) server.handler()).requireFencingTokens(true));
        HeldRequest inTheProxy = new HeldRequest(world, 1, order);
        refuse(order);

        assertThat(inTheProxy.arrive().awaitResponse(LONG).text()).contains("Fencing-Token is missing");
        assertThat(orders()).isZero();
        FencingTokens tokens = new FencingTokens();
        assertThat(tokens.renewFrom(send(1, tokens.addTo(order, 0)), 0)).isTrue();
        assertThat(send(1, tokens.addTo(order, 0)).status()).isEqualTo(202);
    }

    @Test
    void aTryWithoutATokenThatAProxyHeldUpMakesNoOrderAfterARefusal() {
        HeldRequest inTheProxy = new HeldRequest(world, 1, order);
        refuse(order);
        inTheProxy.arrive();

        assertThat(orders()).isZero();
    }

    @Test
    void aTryWithATokenMakesNoOrderAfterARefusalAndARestore() {
        Shop shop = new Shop(world);
        HttpRequest held = new FencingTokens().addTo(order, 0);
        Backups.Copy copy = world.backups.take();
        refuse(held);
        assertThat(send(1, held).text()).contains("stale_token");

        shop.restore(copy);
        send(1, held);

        assertThat(orders()).isZero();
    }

    /** The manual states this limit: no provider hears of a refusal, so only a token shows that a try is from before the restore. */
    @Test
    void aTryWithoutATokenIsTakenForANewOneAfterARestoreHasLostItsRefusal() {
        Backups.Copy copy = world.backups.take();
        refuse(order);

        new Shop(world).restore(copy);

        assertThat(send(1, order).status()).isEqualTo(202);
        assertThat(orders()).isOne();
    }

    @Test
    void aRefundThatAProxyHeldUpPaysNothingAfterARefusal() {
        SeenOrder seen = afterALateTry(placed -> Clients.refunding(placed, "return", 1));

        assertThat(seen.getAmountRefunded()).isZero();
    }

    @Test
    void aShipmentThatAProxyHeldUpIsNotAddedAfterARefusal() {
        SeenOrder seen = afterALateTry(placed -> Clients.shipping(placed, "parcel"));

        assertThat(seen.getShipmentsList()).isEmpty();
    }

    @Test
    void aRefusedRefundAndShipmentGoThroughWithTheTokenThatTheyAreTold() {
        Shop shop = new Shop(world);
        SeenOrder placed = shop.placeHeldUpBy("refuse book");
        List<HttpRequest> changes = List.of(
                Requests.toHttp(Clients.refunding(placed, "return", 1), api),
                Requests.toHttp(Clients.shipping(placed, "parcel"), api));
        assertThat(changes).allMatch(change -> send(0, change).status() == 409);
        shop.heal();
        shop.awaitRest();

        for (HttpRequest change : changes) {
            FencingTokens tokens = new FencingTokens();
            assertThat(tokens.renewFrom(send(1, tokens.addTo(change, 0)), 0)).isTrue();
            assertThat(send(1, tokens.addTo(change, 0)).status()).isEqualTo(202);
        }
    }

    /** The resend is refused while the order waits for its booking, and the first try arrives once it is charged. */
    private SeenOrder afterALateTry(Function<SeenOrder, Exchange.Builder> change) {
        Shop shop = new Shop(world);
        SeenOrder placed = shop.placeHeldUpBy("refuse book");
        HttpRequest request = Requests.toHttp(change.apply(placed), api);
        HeldRequest inTheProxy = new HeldRequest(world, 1, request);
        assertThat(send(0, request).status()).isEqualTo(409);
        shop.heal();
        shop.awaitRest();
        shop.idle(2);

        inTheProxy.arrive().awaitResponse(LONG);
        shop.idle(5);
        return shop.read(placed);
    }

    private void awaitNodes() {
        world.simulation.runUntil(() -> world.plan.founders().stream().allMatch(world.fleet::isReady), LONG);
        idle(5000);
    }

    private void refuse(HttpRequest request) {
        setFull(true);
        assertThat(send(0, request).text()).contains("storage_full");
        setFull(false);
    }

    /** Long enough for every node to hear of it. */
    private void setFull(boolean full) {
        world.fleet.setShortOfDisk(0, full);
        idle(full ? 2000 : 4500);
    }

    private int orders() {
        idle(10_000);
        HttpResponse page = send(1, api.list("alice", 10, ""));
        assertThat(page.status()).isEqualTo(200);
        return JsonMapper.shared().readTree(page.body()).required("orders").size();
    }

    private HttpResponse send(int node, HttpRequest request) {
        return new HeldRequest(world, node, request).arrive().awaitResponse(LONG);
    }

    private SimulatedProcess node(int node) {
        return world.fleet.cluster().process(node);
    }

    private void idle(int millis) {
        world.simulation.runFor(Duration.ofMillis(millis));
    }
}
