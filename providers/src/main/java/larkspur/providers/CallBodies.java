package larkspur.providers;

import java.util.function.Consumer;
import larkspur.events.OrderRef;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.events.v1.ProviderRequest;
import larkspur.rules.Bytes;
import larkspur.rules.v1.Call;
import larkspur.transport.BodyBytes;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Writes the JSON of calls. Each operation tells its provider only what it needs. */
final class CallBodies {
    static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    private CallBodies() {}

    static byte[] of(Call call) {
        ProviderRequest request = Bytes.decode(ProviderRequest.parser(), call.getRequest());
        Basket basket = Bytes.decode(Basket.parser(), request.getBasket());
        return body(call, json -> {
            if (!request.hasBasket()) {
                json.writeStringProperty("of", request.getOf());
            }
            if (!request.getCurrency().isEmpty()) {
                json.writeNumberProperty("amount", request.getAmount());
                json.writeStringProperty("currency", request.getCurrency());
            }
            switch (call.getOperation()) {
                case "authorize" -> card(json, request, basket);
                case "reserve" -> lines(json, basket);
                case "book" -> {
                    lines(json, basket);
                    address(json, basket.getShipTo());
                }
                default -> {}
            }
        });
    }

    static byte[] closing(Call call) {
        return body(call, json -> json.writeStringProperty("close", call.getKey()));
    }

    private static byte[] body(Call call, Consumer<JsonGenerator> rest) {
        BodyBytes bytes = new BodyBytes();
        try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), bytes)) {
            json.writeStartObject();
            json.writeStringProperty("order", call.getReference());
            json.writeStringProperty("customer", new OrderRef(call.getSubject()).customer());
            rest.accept(json);
            json.writeEndObject();
        }
        return bytes.finish();
    }

    private static void card(JsonGenerator json, ProviderRequest request, Basket basket) {
        json.writeStringProperty("payment_token", request.getPaymentToken());
        json.writeArrayPropertyStart("skus");
        basket.getLinesList().forEach(line -> json.writeString(line.getSku()));
        json.writeEndArray();
    }

    private static void lines(JsonGenerator json, Basket basket) {
        json.writeArrayPropertyStart("lines");
        for (Line line : basket.getLinesList()) {
            json.writeStartObject();
            json.writeStringProperty("sku", line.getSku());
            json.writeNumberProperty("quantity", line.getQuantity());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void address(JsonGenerator json, Address address) {
        json.writeObjectPropertyStart("ship_to");
        json.writeStringProperty("name", address.getName());
        json.writeStringProperty("line1", address.getLine1());
        if (!address.getLine2().isEmpty()) {
            json.writeStringProperty("line2", address.getLine2());
        }
        json.writeStringProperty("city", address.getCity());
        if (!address.getRegion().isEmpty()) {
            json.writeStringProperty("region", address.getRegion());
        }
        json.writeStringProperty("postal_code", address.getPostalCode());
        json.writeStringProperty("country", address.getCountry());
        json.writeEndObject();
    }
}
