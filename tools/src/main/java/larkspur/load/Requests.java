package larkspur.load;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import larkspur.client.Address;
import larkspur.client.Adjustment;
import larkspur.client.Amendment;
import larkspur.client.ApiRequests;
import larkspur.client.LineUnits;
import larkspur.client.NewRefund;
import larkspur.client.Problem;
import larkspur.client.Shipment;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.AskedAmendment;
import larkspur.load.v1.AskedRefund;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ExchangeOrBuilder;
import larkspur.load.v1.Read;
import larkspur.load.v1.Units;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Between the history's exchanges and the HTTP API. What is sent is made from what is recorded, so the two can't differ. */
public final class Requests {
    private Requests() {}

    public static Headers bearer(String key) {
        return Headers.of("authorization", "Bearer " + key);
    }

    public static HttpRequest toHttp(ExchangeOrBuilder exchange, ApiRequests api) {
        String customer = exchange.getCustomer();
        return switch (exchange.getRequestCase()) {
            case PLACE -> api.place(customer, exchange.getPlace().getKey(), PlaceJson.of(exchange.getPlace()));
            case READ -> {
                Read read = exchange.getRead();
                if (read.getById()) {
                    yield api.find(read.getOrderId());
                }
                yield switch (read.getChangeCase()) {
                    case CANCEL -> api.cancel(customer, read.getOrderId());
                    case PASS ->
                        api.pass(customer, read.getOrderId(), read.getPass(), amendmentOf(read.getAmendment()));
                    case WAKE -> api.wakePayment(customer, read.getOrderId());
                    case CARD ->
                        api.replaceCard(
                                customer,
                                read.getOrderId(),
                                read.getCard().getKey(),
                                read.getCard().getPaymentToken());
                    case REFUND -> refund(customer, read.getOrderId(), read.getRefund(), api);
                    case SHIPMENT ->
                        api.addShipment(
                                customer,
                                read.getOrderId(),
                                read.getShipment().getKey(),
                                new Shipment(
                                        read.getShipment().getParcel().getCarrier(),
                                        read.getShipment().getParcel().getTrackingNumber(),
                                        linesOf(read.getShipment().getParcel().getLinesList()),
                                        null));
                    case CHANGE_NOT_SET -> read(customer, read, api);
                };
            }
            case LIST ->
                api.list(
                        customer,
                        exchange.getList().getLimit(),
                        exchange.getList().getCursor());
            case ERASE -> api.erase(customer);
            case REQUEST_NOT_SET -> throw new IllegalArgumentException("an exchange without a request");
        };
    }

    public static void addAnswer(HttpClient.Result result, Exchange.Builder exchange) {
        switch (result) {
            case HttpClient.NotSent(String cause) ->
                exchange.setFailure("not sent: " + cause).setNotExecuted(true);
            case HttpClient.InDoubt(String cause) -> exchange.setFailure(cause);
            case HttpResponse response -> {
                try {
                    addBody(response, exchange);
                    if (exchange.getProblem().isEmpty()) {
                        exchange.setPauseSeconds(
                                (int) Problem.retryAfter(response).toSeconds());
                    }
                    exchange.setHttpStatus(response.status())
                            .setReplayed("true".equals(response.headers().get("idempotent-replayed")));
                } catch (JacksonException e) {
                    exchange.clearOrders()
                            .setFailure("unreadable " + response.status() + ": " + e.getOriginalMessage());
                }
            }
        }
    }

    private static HttpRequest refund(String customer, String order, AskedRefund asked, ApiRequests api) {
        long amount = asked.getAmount();
        return asked.getLinesCount() > 0
                ? api.refund(
                        customer,
                        order,
                        asked.getKey(),
                        new NewRefund(amount, linesOf(asked.getLinesList()), "return", Map.of()))
                : api.refund(
                        customer, order, asked.getKey(), amount == 0 ? OptionalLong.empty() : OptionalLong.of(amount));
    }

    private static Amendment amendmentOf(AskedAmendment asked) {
        Contents.Address to = asked.getShipTo();
        List<Adjustment> adjustments = asked.getAdjustmentsList().stream()
                .map(each -> new Adjustment(
                        Adjustment.Kind.valueOf(each.getKind().toUpperCase(Locale.ROOT)),
                        each.getAmount(),
                        each.getLabel()))
                .toList();
        return new Amendment(
                asked.getQuantitiesCount() == 0 ? null : asked.getQuantitiesList(),
                asked.getReplacesAdjustments() ? adjustments : null,
                asked.hasShipTo()
                        ? new Address(
                                to.getName(),
                                to.getLine1(),
                                to.getLine2(),
                                to.getCity(),
                                to.getRegion(),
                                to.getPostalCode(),
                                to.getCountry(),
                                to.getPhone(),
                                to.getEmail())
                        : null);
    }

    private static List<LineUnits> linesOf(List<Units> lines) {
        return lines.stream()
                .map(units -> new LineUnits(units.getLine(), units.getQuantity()))
                .toList();
    }

    private static HttpRequest read(String customer, Read read, ApiRequests api) {
        return read.hasKnown()
                ? api.reread(customer, read.getOrderId(), read.getKnown().getVersion())
                : api.read(customer, read.getOrderId());
    }

    private static void addBody(HttpResponse response, Exchange.Builder exchange) {
        if (response.status() == HttpResponse.NOT_MODIFIED && exchange.getRead().hasKnown()) {
            exchange.addOrders(exchange.getRead().getKnown());
        } else if (response.status() / 100 != 2) {
            JsonNode problem = JsonMapper.shared().readTree(response.body());
            exchange.setProblem(problem.path("code").asString(""))
                    .setNotExecuted(problem.path("not_executed").asBoolean(false));
        } else if (exchange.getRead().hasRefund()) {
            exchange.setRefund(OrderJson.refund(response.body()));
        } else if (exchange.hasList()) {
            OrderJson.page(response.body(), exchange);
        } else if (!exchange.hasErase()) {
            exchange.addOrders(OrderJson.order(response.body()));
        }
    }
}
