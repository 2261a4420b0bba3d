package larkspur.checks;

import static larkspur.checks.Caller.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Address;
import org.openapitools.client.model.Adjustment;
import org.openapitools.client.model.JobRequest;
import org.openapitools.client.model.Line;
import org.openapitools.client.model.LineUnits;
import org.openapitools.client.model.NewOrder;
import org.openapitools.client.model.NewRefund;
import org.openapitools.client.model.Order;
import org.openapitools.client.model.Pass;
import org.openapitools.client.model.Reason;
import org.openapitools.client.model.RecoveryRequest;
import org.openapitools.client.model.Service;
import org.openapitools.client.model.SettingsChange;
import org.openapitools.client.model.Shipment;
import org.openapitools.client.model.SplitRequest;
import org.openapitools.client.model.WaitBefore;
import org.openapitools.client.model.WaitTerms;
import org.openapitools.client.model.WaitThen;

/** At least one call of every operation, and the orders and jobs that those calls need. A new route needs a line here. */
final class Calls {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final long PAST_32_BITS = 1L << 42;
    private static final NewOrder ORDER = new NewOrder()
            .addLinesItem(new Line()
                    .sku("YACHT-1")
                    .quantity(2)
                    .unitPrice(3_000_000_000L)
                    .putMetadataItem("seller", "s_17"))
            .addAdjustmentsItem(
                    new Adjustment().kind(Adjustment.KindEnum.DISCOUNT).amount(-3_000_000_000L))
            .putMetadataItem("cart", "7")
            .addWaitsItem(new WaitTerms()
                    .name("grace")
                    .before(WaitBefore.SHIPPING)
                    .timeout("1s")
                    .then(WaitThen.PASS))
            .currency("USD")
            .paymentToken("tok_123")
            .shipTo(new Address()
                    .name("Zoë")
                    .line1("1 High Street")
                    .city("Springfield")
                    .phone("+1 555 0100")
                    .country("US"));
    /** It matches no dead letter, so the jobs leave the stuck orders alone. */
    private static final JobRequest FILTER = new JobRequest().service(JobRequest.ServiceEnum.STOCK);

    interface Invocation {
        Object on(DefaultApi api) throws ApiException;
    }

    /** @param conflict the code of the 409 that a permitted caller gets, or empty if the call succeeds */
    record Call(String operationId, String conflict, Invocation invocation) {}

    private final List<Call> calls = new ArrayList<>();

    private Calls() {}

    /** They must be made in this order. */
    static List<Call> prepare(DefaultApi storefront, DefaultApi operator) throws Exception {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> operator.readiness() != null);
        String confirmed = place(storefront).getId();
        awaitStatus(operator, confirmed, Order.StatusEnum.CONFIRMED);
        switchPaymentOff();
        String toReplay = place(storefront).getId();
        String toCancel = place(storefront).getId();
        awaitStatus(operator, toReplay, Order.StatusEnum.STUCK);
        awaitStatus(operator, toCancel, Order.StatusEnum.STUCK);

        Calls all = new Calls();
        all.addDeadLetters(operator);
        all.addOrders(confirmed, toReplay, toCancel);
        all.addJobs(operator);
        all.addCluster();
        return all.calls;
    }

    private void addDeadLetters(DefaultApi operator) throws ApiException {
        String letter = operator.listDeadLetters(null, null, null, null)
                .getDeadLetters()
                .getFirst()
                .getId();
        add("listDeadLetters", api -> api.listDeadLetters(Service.PAYMENT, Reason.PAYMENT_UNAVAILABLE, 1, null));
        add("countDeadLetters", api -> api.countDeadLetters(null, null));
        add("readDeadLetter", api -> api.readDeadLetter(letter));
    }

    private void addOrders(String confirmed, String toReplay, String toCancel) {
        add("placeOrder", Calls::place);
        add("listOrders", api -> api.listOrders(CUSTOMER, 100, null));
        add("readOrder", api -> api.readOrder(CUSTOMER, confirmed, PAST_32_BITS, "10ms"));
        add("findOrder", api -> api.findOrder(confirmed));
        add(
                "exportOrders",
                api -> api.exportOrders(
                        OffsetDateTime.parse("2020-01-01T00:00:00+01:00"), null, null, null, 1000, null));
        add("replayOrder", api -> api.replayOrder(CUSTOMER, toReplay, "replay", null, null));
        LineUnits unit = new LineUnits().line(0).quantity(1);
        NewRefund refund = new NewRefund().amount(1L).addLinesItem(unit).reason("return");
        add("refundOrder", api -> api.refundOrder(CUSTOMER, confirmed, "refund", refund, null));
        add(
                "addShipment",
                api -> api.addShipment(
                        CUSTOMER,
                        confirmed,
                        "parcel",
                        new Shipment().carrier("DHL").trackingNumber("JD01").addLinesItem(unit),
                        null));
        add("passWait", api -> api.passWait(CUSTOMER, confirmed, "grace", null, null, new Pass().note("Checked")));
        add("wakeWait", api -> api.wakeWait(CUSTOMER, confirmed, "payment"));
        add("eraseCustomer", api -> api.eraseCustomer("nobody"));
        add("cancelOrder", api -> api.cancelOrder(CUSTOMER, toCancel, "cancel", null));
        calls.add(new Call(
                "dismissOrder", "not_dismissible", api -> api.dismissOrder(CUSTOMER, confirmed, null, null, null)));
    }

    private void addJobs(DefaultApi operator) throws ApiException {
        String replay = operator.startReplay(FILTER, null, null).getId();
        String cancellation = operator.startCancellation(FILTER, null, null).getId();
        String dismissal = operator.startDismissal(FILTER, null, null).getId();
        for (boolean dryRun : List.of(true, false)) {
            add(
                    "startReplay",
                    api -> api.startReplay(new JobRequest().reason(JobRequest.ReasonEnum.OUT_OF_STOCK), dryRun, "job"));
            add("startCancellation", api -> api.startCancellation(FILTER, dryRun, "job"));
            add("startDismissal", api -> api.startDismissal(FILTER, dryRun, "job"));
        }
        add("listReplays", DefaultApi::listReplays);
        add("listCancellations", DefaultApi::listCancellations);
        add("listDismissals", DefaultApi::listDismissals);
        add("readReplay", api -> api.readReplay(replay));
        add("readCancellation", api -> api.readCancellation(cancellation));
        add("readDismissal", api -> api.readDismissal(dismissal));
        add("stopReplay", api -> api.stopReplay(replay));
        add("stopCancellation", api -> api.stopCancellation(cancellation));
        add("stopDismissal", api -> api.stopDismissal(dismissal));
        add("listActions", api -> api.listActions(100, null));
    }

    private void addCluster() {
        add("readCluster", api -> api.readCluster(null));
        add("readCaller", DefaultApi::readCaller);
        add("readLatency", DefaultApi::readLatency);
        add("readHealth", DefaultApi::readHealth);
        add("listUnpaidRefunds", api -> api.listUnpaidRefunds("pending", 100, null));
        add("listOpenWaits", api -> api.listOpenWaits("fraud", 100, null));
        add("listNodes", DefaultApi::listNodes);
        calls.add(new Call("drainNode", "unsafe", api -> api.drainNode("2")));
        calls.add(new Call("declareNodeGone", "unsafe", api -> api.declareNodeGone("2")));
        add("resumeNode", api -> api.resumeNode("2"));
        add("startRecovery", api -> api.startRecovery(new RecoveryRequest().takeOver(false)));
        add("readRecovery", DefaultApi::readRecovery);
        add("readSettings", DefaultApi::readSettings);
        add("changeSettings", api -> api.changeSettings(new SettingsChange().keyWindow("25h")));
        add("readShards", DefaultApi::readShards);
        add("splitShards", api -> api.splitShards(new SplitRequest().to(3L)));
        add("readTopology", DefaultApi::readTopology);
        add("liveness", DefaultApi::liveness);
        add("health", DefaultApi::health);
        add("readiness", DefaultApi::readiness);
        add("metrics", DefaultApi::metrics);
        add("openApi", DefaultApi::openApi);
    }

    private void add(String operationId, Invocation invocation) {
        calls.add(new Call(operationId, "", invocation));
    }

    private static Order place(DefaultApi api) throws ApiException {
        return api.placeOrder(CUSTOMER, UUID.randomUUID().toString(), ORDER, 0L, null);
    }

    private static void awaitStatus(DefaultApi api, String order, Order.StatusEnum status) {
        await().atMost(PATIENCE)
                .until(() -> api.readOrder(CUSTOMER, order, null, null).getStatus() == status);
    }

    /** Only for new holds, so that payment still takes the other calls that a cancellation may need. */
    private static void switchPaymentOff() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(Caller.cluster().get("payment_url").getAsString() + "/sim/faults"))
                .PUT(HttpRequest.BodyPublishers.ofString("[{\"fault\": \"refuse\", \"operation\": \"authorize\"}]"))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            assertThat(http.send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isBetween(200, 204);
        }
    }
}
