package larkspur.conformance;

import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What the check's orders hold. The defaults suit the simulators, and a real provider needs values that it accepts. */
final class SampleOrder {
    @Option(names = "--customer", paramLabel = "ID", description = "Default: ${DEFAULT-VALUE}.")
    String customer = "check-provider";

    @Option(
            names = "--payment-token",
            paramLabel = "TOKEN",
            description = "A card that is authorized any number of times. Default: tok_123.")
    String paymentToken = "tok_123";

    @Option(
            names = "--declined-token",
            paramLabel = "TOKEN",
            description = "A card that is declined. Default: tok_decline.")
    String declinedToken = "tok_decline";

    @Option(
            names = "--challenged-token",
            paramLabel = "TOKEN",
            description =
                    "A card that needs its shopper, as for 3-D Secure. Without it, such payments are not checked.")
    String challengedToken = "";

    @Option(
            names = "--amount",
            paramLabel = "N",
            description = "Of each order, in minor units. Default: ${DEFAULT-VALUE}.")
    long amount = 200;

    @Option(names = "--currency", paramLabel = "CODE", description = "Default: ${DEFAULT-VALUE}.")
    String currency = "USD";

    @Option(names = "--sku", paramLabel = "SKU", description = "One with 50 units in stock. Default: ${DEFAULT-VALUE}.")
    String sku = "CHECK-PROVIDER-1";

    @Option(
            names = "--ship-to",
            paramLabel = "FIELD=TEXT",
            description = "Each field of a deliverable address, as in --ship-to country=US. Default: a made-up one.")
    Map<String, String> shipTo = new HashMap<>(Map.of(
            "name",
            "A. Shopper",
            "line1",
            "1 High Street",
            "city",
            "Springfield",
            "postal_code",
            "12345",
            "country",
            "US"));

    ObjectNode naming(String order) {
        return JsonMapper.shared().createObjectNode().put("order", order).put("customer", customer);
    }

    /** All but the fields that name another call or a refund. */
    ObjectNode bodyOf(Operation operation, String order) {
        ObjectNode body = naming(order);
        switch (operation) {
            case AUTHORIZE ->
                addMoney(body)
                        .put("payment_token", paymentToken)
                        .putArray("skus")
                        .add(sku);
            case CAPTURE, REFUND -> addMoney(body);
            case CHECK -> addLines(addMoney(body));
            case RESERVE -> addLines(body);
            case BOOK -> addLines(body).putPOJO("dispatch_to", shipTo);
            case VOID, RESUME, RELEASE, UNBOOK, DISPATCH -> {}
        }
        return body;
    }

    ObjectNode addMoney(ObjectNode body) {
        return body.put("amount", amount).put("currency", currency);
    }

    private ObjectNode addLines(ObjectNode body) {
        body.putArray("lines").addObject().put("sku", sku).put("quantity", 1);
        return body;
    }
}
