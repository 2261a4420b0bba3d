package larkspur.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.Urls;

/** Spells out the storefront's requests. Whatever a caller passes stays inside its own part of the path or its own header. */
public final class ApiRequests {
    private final Headers bearer;
    private final Headers posting;

    public ApiRequests(String storefrontKey) {
        bearer = Headers.of("authorization", "Bearer " + printable("storefront key", storefrontKey.strip()));
        posting = bearer.with("content-type", "application/json");
    }

    public HttpRequest place(String customer, String key, byte[] json) {
        return HttpRequest.post(orders(customer), posting.with("idempotency-key", keyHeader(key)), json);
    }

    /**
     * A comma or semicolon is safe only in quotes. A key with a quote or backslash goes as it is, as from earlier releases, so that
     * it finds its order if it has one. The node refuses it otherwise.
     */
    private static String keyHeader(String key) {
        String text = printable("idempotency key", key.strip());
        boolean separates = text.contains(",") || text.contains(";");
        return separates && !text.contains("\"") && !text.contains("\\") ? '"' + text + '"' : text;
    }

    public HttpRequest read(String customer, String id) {
        return HttpRequest.get(order(customer, id), bearer);
    }

    /** A read that is answered 304, with no body, if the order still has this version. */
    public HttpRequest reread(String customer, String id, long version) {
        return HttpRequest.get(order(customer, id), unlessAt(version));
    }

    public HttpRequest cancel(String customer, String id) {
        return HttpRequest.post(order(customer, id) + "/cancel", bearer, new byte[0]);
    }

    /** The note may be empty. */
    public HttpRequest pass(String customer, String id, String wait, String note) {
        return pass(customer, id, wait, note.isEmpty() ? Map.of() : Map.of("note", note));
    }

    public HttpRequest pass(String customer, String id, String wait, Amendment amendment) {
        return pass(customer, id, wait, amendment.fields());
    }

    private HttpRequest pass(String customer, String id, String wait, Map<String, Object> body) {
        return HttpRequest.post(
                order(customer, id) + "/waits/" + segment("wait's name", wait) + "/pass",
                posting,
                OrderClient.JSON.writeValueAsBytes(body));
    }

    public HttpRequest wakePayment(String customer, String id) {
        return HttpRequest.post(order(customer, id) + "/waits/payment/wake", bearer, new byte[0]);
    }

    public HttpRequest replaceCard(String customer, String id, String key, String paymentToken) {
        return change(
                customer,
                id,
                "/waits/payment/pass",
                key,
                OrderClient.JSON.writeValueAsBytes(Map.of("payment_token", paymentToken)));
    }

    /** With no amount, it asks for all that is left. */
    public HttpRequest refund(String customer, String id, String key, OptionalLong amount) {
        String json = amount.isPresent() ? "{\"amount\":" + amount.getAsLong() + "}" : "{}";
        return change(customer, id, "/refunds", key, json.getBytes(UTF_8));
    }

    public HttpRequest refund(String customer, String id, String key, NewRefund refund) {
        return change(customer, id, "/refunds", key, OrderClient.JSON.writeValueAsBytes(refund));
    }

    public HttpRequest addShipment(String customer, String id, String key, Shipment shipment) {
        Shipment asked = new Shipment(shipment.carrier(), shipment.trackingNumber(), shipment.lines(), null);
        return change(customer, id, "/shipments", key, OrderClient.JSON.writeValueAsBytes(asked));
    }

    private HttpRequest change(String customer, String id, String path, String key, byte[] json) {
        return HttpRequest.post(order(customer, id) + path, posting.with("idempotency-key", keyHeader(key)), json);
    }

    /** It needs the operator's key in place of the storefront's. */
    public HttpRequest erase(String customer) {
        return HttpRequest.post("/v1/customers/" + segment("customer", customer) + "/erase", bearer, new byte[0]);
    }

    public HttpRequest find(String id) {
        return HttpRequest.get("/v1/orders/" + segment("order id", id), bearer);
    }

    /** The cursor is empty for the first page. */
    public HttpRequest list(String customer, int limit, String cursor) {
        return HttpRequest.get(
                orders(customer) + "?limit=" + limit + (cursor.isEmpty() ? "" : "&cursor=" + Urls.segment(cursor)),
                bearer);
    }

    HttpRequest awaitChange(Order order, Duration wait) {
        return HttpRequest.get(
                order(order.customer(), order.id()) + "?after_version=" + order.version() + "&wait=" + wait.toMillis()
                        + "ms",
                unlessAt(order.version()));
    }

    HttpRequest topology() {
        return HttpRequest.get("/v1/topology", bearer);
    }

    private Headers unlessAt(long version) {
        return bearer.with("if-none-match", "\"" + version + '"');
    }

    private static String order(String customer, String id) {
        return orders(customer) + "/" + segment("order id", id);
    }

    private static String orders(String customer) {
        return "/v1/customers/" + segment("customer", customer) + "/orders";
    }

    private static String segment(String name, String text) {
        if (text.isEmpty()) {
            throw new IllegalArgumentException("The " + name + " is empty");
        }
        // The encoder would write a question mark for it, and so name somebody else.
        if (!new String(text.getBytes(UTF_8), UTF_8).equals(text)) {
            throw new IllegalArgumentException("The " + name + " has a lone surrogate");
        }
        return Urls.segment(text);
    }

    private static String printable(String name, String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
                throw new IllegalArgumentException("The " + name + " may hold only printable ASCII characters");
            }
        }
        return text;
    }
}
