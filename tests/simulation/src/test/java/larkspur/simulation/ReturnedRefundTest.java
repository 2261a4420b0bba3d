package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated provider sends no refund back, so a stand-in serves its list of them, one to a page. */
class ReturnedRefundTest {
    private static final int ROUND_SECONDS = 65;
    private static final String LIST = "/v1/returned-refunds";

    private final List<String> returned = new ArrayList<>();
    private int failure = 503;
    private Predicate<String> fails = _ -> false;
    private final Plant withList = new Plant() {
        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> {
                if (fails.test(request.path())) {
                    loop.execute(() -> callback.accept(HttpResponse.of(failure, "text/plain", new byte[0])));
                } else if (request.path().equals(LIST)) {
                    loop.schedule(
                            Duration.ZERO,
                            () -> callback.accept(page(request.query().replace("cursor=", "0"))));
                } else {
                    client.send(request, timeout, callback);
                }
            };
        }
    };
    private final Shop shop =
            new Shop(new World(1, Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 12_000), withList));

    @BeforeEach
    void start() {
        shop.awaitNodes();
    }

    @Test
    void anArchivedOrdersRefundThatComesBackReadsFailedAndCanBeAskedForAgain() {
        SeenOrder order = ArchiveTest.archiveAnOrder(shop).getOrders(0);
        String id = shop.refund(order, "first", 0).getRefund().getId();
        ArchiveTest.awaitOrdersOnNodes(shop, 0);
        assertThat(statusOf(order)).isEqualTo("refunded");

        sendBack(order, "ref_of_another_cluster");
        sendBack(order, id);
        shop.idle(ROUND_SECONDS);

        assertThat(statusOf(order)).isEqualTo("failed");
        assertThat(shop.read(order).getAmountRefunded()).isZero();
        assertThat(shop.refund(order, "second", 0).getRefund().getAmount()).isEqualTo(order.getTotal());
    }

    @Test
    void itIsListedForWhatIsStillOwedAndNotOnceThatIsPaid() {
        SeenOrder order = ArchiveTest.archiveAnOrder(shop).getOrders(0);
        sendBack(order, shop.refund(order, "first", 40).getRefund().getId());
        shop.idle(2 * ROUND_SECONDS);
        assertThat(listedAsOwed()).containsExactly(40L);

        shop.refund(order, "perhaps for something else", 15);
        assertThat(listedAsOwed()).containsExactly(40L);

        shop.refund(order, "all but a part", order.getTotal() - 40);
        assertThat(listedAsOwed()).containsExactly(25L);

        shop.refund(order, "the rest", 25);
        assertThat(listedAsOwed()).isEmpty();
        ArchiveTest.awaitOrdersOnNodes(shop, 0);
        assertThat(listedAsOwed()).isEmpty();
    }

    @Test
    void anExportOfTheTimeAtWhichItWasPaidDoesNotShowTheArchivesOutdatedCopy() {
        SeenOrder order = charged();
        shop.fail("refuse refund");
        String id = shop.refund(order, "first", 0).getRefund().getId();
        shop.idle(10);
        shop.heal();
        shop.awaitRest();
        ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
        ArchiveTest.awaitOrdersOnNodes(shop, 0);
        ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofDays(7)));
        Instant paid = Instant.parse(
                shop.get(Clients.pathOf(order)).at("/refunds/0/settled_at").asString());
        String export = "/v1/orders?changed_from=" + paid + "&changed_before=" + paid.plusSeconds(1);
        assertThat(shop.get(export).path("orders")).hasSize(1);

        sendBack(order, id);
        shop.idle(ROUND_SECONDS);

        assertThat(statusOf(order)).isEqualTo("failed");
        assertThat(shop.get(export).path("orders").findValuesAsString("status")).doesNotContain("refunded");
    }

    @Test
    void itReadsFailedRightAfterARestore() {
        String status = statusOf(restoredToBeforeItsReturn());

        assertThat(status).isEqualTo("failed");
    }

    @Test
    void soDoesThatOfAnOrderWhichTheBackupHadArchived() {
        SeenOrder order = ArchiveTest.archiveAnOrder(shop).getOrders(0);
        String id = shop.refund(order, "first", 0).getRefund().getId();
        ArchiveTest.awaitOrdersOnNodes(shop, 0);
        Backups.Copy copy = shop.world.backups.take();
        sendBack(order, id);
        shop.idle(ROUND_SECONDS);
        long version = shop.read(order).getVersion();

        shop.restore(copy);

        assertThat(statusOf(order)).isEqualTo("failed");
        assertThat(shop.read(order).getVersion()).isGreaterThanOrEqualTo(version);
    }

    @Test
    void aRestoreDoesNotMakeItRefundedForGood() {
        SeenOrder order = restoredToBeforeItsReturn();
        shop.idle(ROUND_SECONDS);

        assertThat(statusOf(order)).isEqualTo("failed");
    }

    @ParameterizedTest
    @ValueSource(ints = {404, 405})
    void recoveryEndsIfAnAdapterSaysThatItHasNoList(int status) {
        failure = status;
        fails = LIST::equals;
        SeenOrder order = charged();

        shop.restore(shop.world.backups.take());

        assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 503})
    void recoveryWaitsForTheListOfAnAdapterThatIsDown(int status) {
        failure = status;
        AtomicInteger asked = new AtomicInteger();

        SeenOrder order = restoredToBeforeItsReturn(
                path -> (path.equals(LIST) ? asked.incrementAndGet() : asked.get()) > 0 && asked.get() < 40);

        assertThat(statusOf(order)).isEqualTo("failed");
    }

    @ParameterizedTest
    @ValueSource(ints = {403, 500, 503})
    void itReadsFailedRightAfterARestoreThoughOnlyTheListFailsForAWhile(int status) {
        failure = status;
        AtomicInteger asked = new AtomicInteger();

        SeenOrder order = restoredToBeforeItsReturn(path -> path.equals(LIST) && asked.incrementAndGet() < 40);

        assertThat(statusOf(order)).isEqualTo("failed");
    }

    @Test
    void itsReturnMayOvertakeTheNewsOfItsPayment() {
        SeenOrder order = charged();
        shop.fail("lose_reply refund", "refuse lookup");
        sendBack(order, shop.refund(order, "first", 0).getRefund().getId());
        shop.idle(ROUND_SECONDS);
        assertThat(statusOf(order)).isEqualTo("pending");

        shop.heal();
        shop.idle(3 * ROUND_SECONDS);

        assertThat(statusOf(order)).isEqualTo("failed");
    }

    private SeenOrder restoredToBeforeItsReturn() {
        return restoredToBeforeItsReturn(fails);
    }

    private SeenOrder restoredToBeforeItsReturn(Predicate<String> failingPaths) {
        SeenOrder order = charged();
        String id = shop.refund(order, "first", 0).getRefund().getId();
        shop.idle(5);
        Backups.Copy copy = shop.world.backups.take();
        sendBack(order, id);
        shop.idle(ROUND_SECONDS);
        assertThat(statusOf(order)).isEqualTo("failed");
        fails = failingPaths;
        shop.restore(copy);
        return order;
    }

    private SeenOrder charged() {
        SeenOrder order = shop.place(1).getFirst().getOrders(0);
        shop.awaitRest();
        return order;
    }

    private List<Long> listedAsOwed() {
        return shop.get("/v1/refunds?status=failed")
                .path("refunds")
                .valueStream()
                .map(refund -> refund.path("amount").asLong())
                .toList();
    }

    private String statusOf(SeenOrder order) {
        return shop.read(order).getRefunds(0).getStatus();
    }

    private void sendBack(SeenOrder order, String refund) {
        returned.add(
                "{'order':'%s','customer':'%s','refund':'%s'}".formatted(order.getId(), order.getCustomer(), refund));
    }

    private HttpResponse page(String cursor) {
        int from = Integer.parseInt(cursor);
        int to = Math.min(from + 1, returned.size());
        String json = "{'refunds':%s,'cursor':'%d'}".formatted(returned.subList(from, to), to);
        return HttpResponse.of(200, "application/json", json.replace('\'', '"').getBytes(UTF_8));
    }
}
