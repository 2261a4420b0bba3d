package larkspur.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.client.StubCluster.FIRST;
import static larkspur.client.StubCluster.SECOND;
import static larkspur.client.StubCluster.order;
import static larkspur.client.StubCluster.problem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.HttpServer;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderClientTest {
    private static final NewOrder TEAPOT = new NewOrder(
            List.of(new Line("TEAPOT-1", 2, 1999)),
            "USD",
            "tok_secret",
            Address.of("Zoë", "1 High Street", "Springfield", "12345", "US"));
    private static final Duration LONG = Duration.ofMinutes(1);

    private final StubCluster cluster = new StubCluster();
    private final OrderClient client = OrderClient.connect(cluster.urls.subList(0, 1), "shop\n");

    @AfterEach
    void close() {
        client.close();
        cluster.close();
    }

    @Test
    void aClientThatIsGivenALoadBalancerUsesItUntilItHasAPathToTheNodes() {
        cluster.firewalled = true;
        try (OrderClient outside = OrderClient.connect(cluster.urls.subList(3, 4), "shop")) {
            for (String customer : List.of(FIRST, SECOND, FIRST)) {
                assertThat(outside.place(customer, "a-key", TEAPOT)).isInstanceOf(Placement.Accepted.class);
            }
            assertThat(cluster.nodesSeen()).containsExactly(3, 3, 3);

            cluster.firewalled = false;
            await().atMost(LONG).until(() -> {
                outside.place(SECOND, "a-key", TEAPOT);
                return cluster.nodesSeen().getLast() == 1;
            });
        }
    }

    @Test
    void sendsEachCustomerToTheirLeader() {
        assertThat(place(FIRST)).isInstanceOf(Placement.Accepted.class);
        place(SECOND);

        assertThat(cluster.nodesSeen()).containsExactly(0, 1);
        assertThat(new String(cluster.seen.getFirst().request().body(), UTF_8)).isEqualTo("""
                {"lines":[{"sku":"TEAPOT-1","quantity":2,"unit_price":1999}],"currency":"USD","payment_token":"tok_secret",\
                "ship_to":{"name":"Zoë","line1":"1 High Street","city":"Springfield","postal_code":"12345","country":"US"}}""");
        assertThat(TEAPOT.toString()).doesNotContain("secret");
    }

    @Test
    void goesStraightToTheLeaderThatAnAnswerNames() {
        answer(
                order(202, 1, "pending").with("larkspur-leader", "1"),
                order(202, 1, "pending").with("larkspur-leader", "no node"),
                order(202, 1, "pending"));

        IntStream.range(0, 3).forEach(_ -> place(FIRST));

        assertThat(cluster.nodesSeen()).containsExactly(0, 1, 1);
    }

    @Test
    void resendsUnderTheSameKeyThroughAnotherNode() {
        answer(problem(503, "unavailable"), order(202, 1, "pending").with("idempotent-replayed", "true"));

        assertThat(((Placement.Accepted) place(FIRST)).repeated()).isTrue();
        assertThat(cluster.nodesSeen()).containsExactly(0, 1);
        assertThat(cluster.seen)
                .allMatch(seen -> "key".equals(seen.request().headers().get("idempotency-key")));
    }

    @Test
    void anOverloadedLeaderGetsTheTimeThatItAsksForAndNoDetour() {
        answer(problem(503, "overloaded"), problem(503, "overloaded").with("retry-after", "3600"));

        assertThat(place(FIRST)).isInstanceOf(Placement.Undecided.class);
        assertThat(cluster.nodesSeen()).containsExactly(0, 0);
    }

    @Test
    void aCallHasPlacedNothingOnlyIfNoneOfItsTriesTookEffect() {
        HttpResponse last = shed("application/problem+json").with("retry-after", "3600");
        answer(
                shed("application/problem+json"),
                last,
                problem(503, "overloaded"),
                last,
                shed("application/json"),
                last);

        assertThat(List.of(place(FIRST), place(FIRST), place(FIRST)))
                .extracting(placement -> ((Placement.Undecided) placement).placedNothing())
                .containsExactly(true, false, false);
    }

    @Test
    void aRefusalAfterAShedTryIsCertain() {
        answer(shed("application/problem+json"), problem(503, "backlog_full"));

        assertThat(place(FIRST)).isInstanceOf(Placement.Refused.class);
    }

    @Test
    void aCallGoesOnUntilItsTimeIsUp() {
        cluster.answer = _ -> cluster.seen.size() <= 6
                ? shed("application/problem+json").with("retry-after", "1")
                : order(202, 1, "pending");

        assertThat(place(FIRST)).isInstanceOf(Placement.Accepted.class);
    }

    private static HttpResponse shed(String type) {
        return HttpResponse.of(503, type, "{\"code\": \"overloaded\", \"not_executed\": true}".getBytes(UTF_8));
    }

    @Test
    void aRefusalIsCertainOnlyIfNoEarlierTryMayStillArrive() {
        HttpResponse full = problem(503, "backlog_full").with("retry-after", "7");
        answer(full, problem(503, "unavailable"), full);

        assertThat(place(FIRST)).isEqualTo(new Placement.Refused("backlog_full", Duration.ofSeconds(7)));
        assertThat(place(FIRST)).isInstanceOf(Placement.Undecided.class);
    }

    @Test
    void everyOrderCarriesTheLatestFencingTokenOfItsShard() {
        answer(
                problem(409, "stale_token").with("fencing-token", "7"),
                order(202, 1, "pending"),
                order(202, 1, "pending"),
                order(202, 1, "pending"));

        assertThat(List.of(place(FIRST), place(FIRST), place(SECOND))).hasOnlyElementsOfType(Placement.Accepted.class);
        assertThat(cluster.seen)
                .extracting(seen -> seen.request().headers().get("fencing-token"))
                .containsExactly("0", "7", "7", "0");
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 408, 429, 500, 503})
    void aProxysOwnAnswerDecidesNothing(int status) {
        answer(HttpResponse.of(status, "text/html", "<h1>Sorry</h1>".getBytes(UTF_8)), problem(503, "backlog_full"));

        assertThat(place(FIRST)).isInstanceOf(Placement.Undecided.class);
    }

    @ParameterizedTest
    @CsvSource({"application/json, internal_error", "application/problem+json, upstream_reset"})
    void aProxysOwnAnswerDecidesNothingEvenWithAnErrorCode(String type, String code) {
        byte[] body = "{\"code\": \"%s\"}".formatted(code).getBytes(UTF_8);
        answer(HttpResponse.of(500, type, body), problem(503, "backlog_full"));

        assertThat(place(FIRST)).isInstanceOf(Placement.Undecided.class);
    }

    @Test
    void anErrorAfterATryInDoubtDecidesNothingUnlessItIsAboutTheContent() {
        HttpResponse doubt = problem(503, "unavailable");
        answer(doubt, problem(401, "unauthorized"), doubt, problem(422, "key_reused"));

        assertThat(place(FIRST)).isInstanceOf(Placement.Undecided.class);
        assertThatThrownBy(() -> place(FIRST)).hasMessageContaining("key_reused");
    }

    @Test
    void anInterruptedCallSendsNothingMore() throws InterruptedException {
        CompletableFuture<Placement> placed = new CompletableFuture<>();
        Thread shopper = Thread.ofVirtual().unstarted(() -> placed.complete(place(FIRST)));
        cluster.answer = _ -> {
            shopper.interrupt();
            placed.join();
            return problem(409, "stale_token").with("fencing-token", "7");
        };
        shopper.start();
        shopper.join();
        cluster.answer = _ -> order(200, 1, "pending");

        // These follow the first answer on its connection, and so come after anything that it led to.
        client.read(FIRST, "o1");
        client.read(FIRST, "o1");

        assertThat(placed.join()).isInstanceOf(Placement.Undecided.class);
        assertThat(cluster.seen).extracting(seen -> seen.request().method()).containsOnlyOnce("POST");
    }

    @Test
    void aRefusalIsNoDecisionWhileAnotherCallWithItsKeyIsOpen() {
        cluster.answer = _ -> cluster.seen.size() == 1 ? null : problem(503, "backlog_full");
        Thread.startVirtualThread(() -> place(FIRST));
        await().atMost(LONG).until(() -> !cluster.seen.isEmpty());

        assertThat(client.place(FIRST, "other", TEAPOT)).isInstanceOf(Placement.Refused.class);
        assertThat(place(FIRST)).isInstanceOf(Placement.Undecided.class);
    }

    @Test
    void goesAroundADeadNodeAndASilentOne() {
        cluster.servers.getFirst().close();
        cluster.silent = 1;

        await().atMost(LONG).until(() -> place(FIRST) instanceof Placement.Accepted);
        assertThat(cluster.nodesSeen()).endsWith(2);

        cluster.silent = -1;
        await().atMost(LONG)
                .until(() -> place(FIRST) instanceof Placement.Accepted
                        && cluster.nodesSeen().getLast() == 1);
    }

    @Test
    void goesAroundALateNodeOnlyWhileItFailsItsHealthCheck() {
        cluster.delay = Duration.ofMillis(200);
        for (int order = 0; order < 3; order++) {
            place(FIRST);
        }
        assertThat(cluster.nodesSeen()).containsOnly(0);

        cluster.delay = Duration.ZERO;
        cluster.remote = 0;
        await().atMost(LONG)
                .until(() -> place(FIRST) instanceof Placement.Accepted
                        && cluster.nodesSeen().getLast() == 1);

        cluster.remote = -1;
        await().atMost(LONG)
                .until(() -> place(FIRST) instanceof Placement.Accepted
                        && cluster.nodesSeen().getLast() == 0);
    }

    @Test
    void aNodeThatStopsInMidStreamCostsNoRequestASecondTry() {
        ApiRequests requests = new ApiRequests("shop");
        List<Try> tries = new CopyOnWriteArrayList<>();
        try (NettyLoop loop = new NettyLoop("router");
                Router router = Router.connect(loop, cluster.urls, Trust.SYSTEM, requests)) {
            for (int shopper = 0; shopper < 20; shopper++) {
                loop.execute(() -> keepReading(router, requests.read(FIRST, "o1"), tries));
            }
            await().atMost(LONG).until(() -> !tries.isEmpty());
            cluster.drain(0);
            int before = tries.size();
            await().atMost(LONG).until(() -> tries.size() > before + 100);

            assertThat(List.copyOf(tries)).allMatch(one -> one.problem() == null);
            assertThat(tries.getFirst().node()).isEqualTo(cluster.urls.get(0).toString());
            assertThat(tries.getLast().node()).isEqualTo(cluster.urls.get(1).toString());
        }
    }

    @Test
    void waitsForTheLastAnswersOfANodeThatRefusesItsProbes() {
        cluster.delay = Duration.ofSeconds(1);
        CompletableFuture<Placement> placing =
                CompletableFuture.supplyAsync(() -> place(FIRST), Thread::startVirtualThread);
        await().pollInterval(Duration.ofMillis(5)).atMost(LONG).until(() -> !cluster.seen.isEmpty());

        cluster.drain(0);

        assertThat(placing.join()).isInstanceOf(Placement.Accepted.class);
        assertThat(cluster.nodesSeen()).containsExactly(0);
    }

    private static void keepReading(Router router, HttpRequest read, List<Try> tries) {
        router.send(FIRST, read, LONG, one -> {
            tries.add(one);
            if (one.problem() == null) {
                keepReading(router, read, tries);
            }
        });
    }

    @Test
    void followsAShardToANodeThatJoinedThoughNothingFails() {
        cluster.listedNodes = 4;
        cluster.shards = List.of(List.of(3, 1, 2), List.of(1, 2, 3));

        await().atMost(LONG)
                .until(() -> place(FIRST) instanceof Placement.Accepted
                        && cluster.nodesSeen().getLast() == 3);
    }

    @Test
    void manyFailuresAskForTheMapOnlyAFewTimes() {
        cluster.answer =
                _ -> ThreadLocalRandom.current().nextBoolean() ? problem(503, "unavailable") : problem(400, "x");
        long start = System.nanoTime();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 500; i++) {
                var _ = threads.submit(() -> place(FIRST));
            }
        }

        await().atMost(LONG).until(() -> cluster.mapsAsked.get() > 1);
        assertThat((long) cluster.mapsAsked.get())
                .isLessThanOrEqualTo(
                        2 + Duration.ofNanos(System.nanoTime() - start).toMillis() / 150);
    }

    @Test
    void followsAnOrderThroughAFailureUntilItIsFinal() {
        answer(
                order(202, 1, "pending"),
                order(200, 1, "pending"),
                order(200, 3, "stuck"),
                problem(503, "unavailable"),
                order(200, 6, "confirmed"));
        List<Order.Status> changes = new ArrayList<>();

        Order last = client.awaitFinal(
                ((Placement.Accepted) place(FIRST)).order(), Duration.ofDays(1), now -> changes.add(now.status()));

        assertThat(last.isFinal()).isTrue();
        assertThat(changes).containsExactly(Order.Status.STUCK, Order.Status.CONFIRMED);
        assertThat(cluster.seen.getLast().request().query()).isEqualTo("after_version=3&wait=10000ms");
    }

    @Test
    void givesTheOrderAsItIsWhenTheTimeIsUp() {
        Order pending = ((Placement.Accepted) place(FIRST)).order();

        assertThat(client.awaitFinal(pending, Duration.ZERO, _ -> {})).isEqualTo(pending);
    }

    @Test
    void tellsAMissingOrderFromARequestAtFault() {
        answer(problem(404, "not_found"), problem(422, "key_reused"));

        assertThat(client.read("a/b c", "../x?y")).isEmpty();
        assertThat(cluster.seen.getFirst().request().target()).isEqualTo("/v1/customers/a%2Fb%20c/orders/..%2Fx%3Fy");
        assertThatThrownBy(() -> place(FIRST))
                .isInstanceOf(ClientException.class)
                .hasMessageContaining("422 key_reused");
        assertThatThrownBy(() -> client.place(FIRST, "a\r\nb", TEAPOT)).hasMessageContaining("printable");
        assertThatThrownBy(() -> OrderClient.connect(cluster.urls, "secret"))
                .hasMessageContaining("does not take the storefront key")
                .hasMessageNotContaining("secret");
    }

    @Test
    void closingEndsTheCallsThatAreUnderWay() {
        cluster.answer = _ -> null;
        CompletableFuture<Placement> placing =
                CompletableFuture.supplyAsync(() -> place(FIRST), Thread::startVirtualThread);
        await().atMost(LONG).until(() -> !cluster.seen.isEmpty());

        client.close();

        assertThat(placing.join()).isInstanceOf(Placement.Undecided.class);
        assertThat(place(FIRST)).isInstanceOf(Placement.Undecided.class);
        assertThatThrownBy(() -> client.read(FIRST, "o1")).hasMessageContaining("the client was closed");
    }

    @Test
    void anInternalErrorEndsTheOpenCallsAndNothingElse() {
        cluster.answer = _ -> null;
        CompletableFuture<Placement> placing =
                CompletableFuture.supplyAsync(() -> place(FIRST), Thread::startVirtualThread);
        await().atMost(LONG).until(() -> !cluster.seen.isEmpty());

        client.session().loop.execute(() -> {
            throw new IllegalStateException("a bug");
        });

        assertThat(((Placement.Undecided) placing.join()).lastProblem().detail())
                .contains("a bug");
        answer(order(202, 1, "pending"));
        assertThat(place(FIRST)).isInstanceOf(Placement.Accepted.class);
    }

    @Test
    void aWaitThatANodeEndsEarlyGoesOn() {
        answer(order(202, 1, "pending"), order(200, 1, "pending"), order(200, 2, "confirmed"));
        Order placed = ((Placement.Accepted) place(FIRST)).order();

        assertThat(client.awaitFinal(placed, Duration.ofSeconds(20), _ -> {}).isFinal())
                .isTrue();
    }

    @Test
    void aWaitWithoutALimitOrWithNoneFailsNoOtherCall() {
        answer(order(202, 1, "pending"), order(200, 2, "confirmed"));
        Order placed = ((Placement.Accepted) place(FIRST)).order();
        Session shared = client.session();

        assertThatNullPointerException().isThrownBy(() -> client.awaitChange(placed, null));
        assertThat(client.awaitFinal(placed, ChronoUnit.FOREVER.getDuration(), _ -> {})
                        .isFinal())
                .isTrue();
        assertThat(shared.hasEnded()).isFalse();
    }

    @Test
    void aRefreshSendsTheVersionAndKeepsAnOrderThatHasNotChanged() {
        answer(order(202, 1, "pending"), HttpResponse.notModified(Headers.NONE), order(200, 2, "confirmed"));
        Order placed = ((Placement.Accepted) place(FIRST)).order();

        assertThat(client.refresh(placed)).containsSame(placed);
        assertThat(cluster.seen.getLast().request().headers().get("if-none-match"))
                .isEqualTo("\"1\"");
        assertThat(client.refresh(placed).orElseThrow().version()).isEqualTo(2);
    }

    @Test
    void aWaitGoesOnAfterAPollThatFoundNoChange() {
        answer(order(202, 1, "pending"), HttpResponse.notModified(Headers.NONE), order(200, 2, "confirmed"));
        Order placed = ((Placement.Accepted) place(FIRST)).order();

        assertThat(client.awaitChange(placed, Duration.ofMinutes(5)).version()).isEqualTo(2);
    }

    @Test
    void aLongWaitOutlastsTwoFailuresThatAreFarApart() {
        answer(
                order(202, 1, "pending"),
                problem(503, "unavailable"),
                problem(503, "unavailable"),
                order(200, 2, "confirmed"));
        Order placed = ((Placement.Accepted) place(FIRST)).order();
        var inTurn = cluster.answer;
        cluster.answer = seen -> {
            cluster.delay = Duration.ofSeconds(cluster.seen.size() == 3 ? 11 : 0);
            return inTurn.apply(seen);
        };

        assertThat(client.awaitChange(placed, Duration.ofMinutes(5)).isFinal()).isTrue();
    }

    /** Had the wait gone on past its time, it would have returned the answer that comes two seconds late. */
    @Test
    void aWaitThatNobodyAnswersInTimeThrowsWhenItsTimeIsUp() {
        Order placed = ((Placement.Accepted) place(FIRST)).order();
        cluster.delay = Duration.ofSeconds(3);

        assertThatThrownBy(() -> client.awaitFinal(placed, Duration.ofSeconds(1), _ -> {}))
                .isInstanceOf(ClientException.class)
                .hasMessageContaining("the time is up");
    }

    @Test
    void aWaitThatWasAnsweredShortlyBeforeItsEndDoesNotWaitForItsLastPoll() {
        Order placed = ((Placement.Accepted) place(FIRST)).order();
        cluster.answer = _ -> cluster.seen.size() == 2 ? order(200, 1, "pending") : null;

        assertThat(client.awaitChange(placed, Duration.ofSeconds(2)).version()).isOne();
        assertThat(cluster.seen.get(1).request().query()).endsWith("wait=0ms");
    }

    @Test
    void newKeysAreUuidsOfVersionSevenThatHoldTheTime() {
        long before = System.currentTimeMillis();
        UUID key = UUID.fromString(IdempotencyKeys.next());

        assertThat(List.of(key.version(), key.variant())).containsExactly(7, 2);
        assertThat(key.getMostSignificantBits() >>> 16).isBetween(before, System.currentTimeMillis());
        assertThat(IdempotencyKeys.next()).isNotEqualTo(key.toString());
    }

    @Test
    void quotesAKeyThatWouldReadAsTwoValuesAndSendsNoneThatIsNotAscii() {
        client.place(FIRST, "a,b", TEAPOT);
        client.place(FIRST, "a;b", TEAPOT);

        assertThatThrownBy(() -> client.place(FIRST, "zoé", TEAPOT)).hasMessageContaining("ASCII");
        assertThat(cluster.seen)
                .extracting(seen -> seen.request().headers().get("idempotency-key"))
                .containsExactly("\"a,b\"", "\"a;b\"");
    }

    @Test
    void aResendWaitsOnlyForTheTimeThatIsLeft() {
        answer(order(202, 1, "pending"), problem(503, "unavailable"), order(200, 2, "confirmed"));
        client.awaitChange(((Placement.Accepted) place(FIRST)).order(), Duration.ofSeconds(12));

        assertThat(cluster.seen.stream().skip(1))
                .map(seen -> Long.valueOf(seen.request().query().replaceAll(".*wait=|ms", "")))
                .hasSize(2)
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(Comparator.reverseOrder());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void takesTheOlderMapOfARestoredCluster(boolean elsewhere) {
        try (OrderClient shop = OrderClient.connect(List.of(cluster.urls.get(0), cluster.urls.get(3)), "shop")) {
            cluster.servers.stream().limit(elsewhere ? 3 : 0).forEach(HttpServer::close);
            cluster.listedNodes = 4;
            cluster.shards = List.of(List.of(3), List.of(3));
            cluster.version = 0;

            await().atMost(LONG)
                    .until(() -> shop.place(FIRST, "key", TEAPOT) instanceof Placement.Accepted
                            && cluster.nodesSeen().getLast() == 3);
        }
    }

    @Test
    void aRefundSaysWhetherItIsARetryOnlyIfItsCallerDoes() {
        HttpResponse pending = HttpResponse.of(202, "application/json", "{\"id\":\"ref_2\"}".getBytes(UTF_8));
        answer(pending, pending, pending);

        client.refund(FIRST, "ord_1", "a", new NewRefund(5, List.of(), null, Map.of()));
        client.refund(FIRST, "ord_1", "b", new NewRefund(5, List.of(), null, Map.of(), List.of()));
        client.refund(FIRST, "ord_1", "c", new NewRefund(5, List.of(), null, Map.of(), List.of("ref_1")));

        assertThat(cluster.seen)
                .map(seen -> new String(seen.request().body(), UTF_8))
                .containsExactly(
                        "{\"amount\":5}", "{\"amount\":5,\"retry_of\":[]}", "{\"amount\":5,\"retry_of\":[\"ref_1\"]}");
    }

    @Test
    void anOrderListsWhatItsFailedRefundsOwe() {
        String owing = "{\"id\":\"ord_1\",\"owed_refunds\":[{\"id\":\"ref_1\",\"amount\":1250}]}";
        answer(HttpResponse.of(200, "application/json", owing.getBytes(UTF_8)), order(200, 1, "confirmed"));

        assertThat(client.read(FIRST, "ord_1").orElseThrow().owedRefunds())
                .containsExactly(new Order.OwedRefund("ref_1", 1250));
        assertThat(client.read(FIRST, "ord_2").orElseThrow().owedRefunds()).isEmpty();
    }

    private Placement place(String customer) {
        return client.place(customer, "key", TEAPOT);
    }

    private void answer(HttpResponse... inTurn) {
        Iterator<HttpResponse> answers = List.of(inTurn).iterator();
        cluster.answer = _ -> answers.hasNext() ? answers.next() : problem(400, "unexpected");
    }
}
