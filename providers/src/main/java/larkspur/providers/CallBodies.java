package larkspur.providers;

import java.util.Locale;
import larkspur.events.CallRequest;
import larkspur.events.Operation;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.events.PackedBasket.Text;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.Subject;
import larkspur.transport.BodyBytes;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Writes the JSON of calls, all with one generator. Each operation tells its provider only what it needs. For one thread. */
final class CallBodies {
    static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .rootValueSeparator((String) null)
            .build();

    private enum Field {
        ORDER,
        CUSTOMER,
        OF,
        CLOSE,
        AMOUNT,
        CURRENCY,
        PAYMENT_TOKEN,
        SKUS,
        LINES,
        SKU,
        QUANTITY,
        SHIP_TO,
        NAME,
        LINE1,
        LINE2,
        CITY,
        REGION,
        POSTAL_CODE,
        COUNTRY;

        @SuppressWarnings("ImmutableEnumChecker") // It only caches its own bytes.
        private final SerializedString encoded = new SerializedString(name().toLowerCase(Locale.ROOT));
    }

    private final BodyBytes bytes = new BodyBytes();
    private final JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), bytes);
    private final PackedBasket basket = new PackedBasket();
    private final PackedBasket.Sink utf8 = json::writeUTF8String;

    byte[] of(Subject order, String id, Call call) {
        Operation operation = Operation.of(call);
        CallRequest request = CallRequest.in(call);
        CallKey of = request.of();
        if (of == null) {
            // All that can fail on a bad row is done before the generator is touched, which would be left in
            // mid-object.
            basket.read(order.body());
        }
        begin(order, id);
        if (of != null) {
            name(Field.OF).writeString(of.text(id, operation.forward()));
        }
        if (!request.currency().isEmpty()) {
            name(Field.AMOUNT).writeNumber(request.amount());
            name(Field.CURRENCY).writeString(request.currency());
        }
        switch (operation) {
            case AUTHORIZE -> card(request);
            case RESERVE -> lines();
            case BOOK -> {
                lines();
                address();
            }
            case CAPTURE, VOID, RELEASE, UNBOOK -> {}
        }
        return finish();
    }

    /** @param close a key, or "" */
    byte[] lookUp(Subject order, String id, String close) {
        begin(order, id);
        if (!close.isEmpty()) {
            name(Field.CLOSE).writeString(close);
        }
        return finish();
    }

    private void begin(Subject order, String id) {
        String customer = new OrderRef(order.key()).customer();
        json.writeStartObject();
        name(Field.ORDER).writeString(id);
        name(Field.CUSTOMER).writeString(customer);
    }

    private byte[] finish() {
        json.writeEndObject().flush();
        return bytes.take();
    }

    private void card(CallRequest request) {
        name(Field.PAYMENT_TOKEN).writeString(request.paymentToken());
        name(Field.SKUS).writeStartArray();
        for (int i = 0; i < basket.lines(); i++) {
            basket.sku(i, utf8);
        }
        json.writeEndArray();
    }

    private void lines() {
        name(Field.LINES).writeStartArray();
        for (int i = 0; i < basket.lines(); i++) {
            json.writeStartObject();
            name(Field.SKU);
            basket.sku(i, utf8);
            name(Field.QUANTITY).writeNumber(basket.quantity(i));
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private void address() {
        name(Field.SHIP_TO).writeStartObject();
        copy(Field.NAME, Text.NAME);
        copy(Field.LINE1, Text.LINE1);
        if (basket.has(Text.LINE2)) {
            copy(Field.LINE2, Text.LINE2);
        }
        copy(Field.CITY, Text.CITY);
        if (basket.has(Text.REGION)) {
            copy(Field.REGION, Text.REGION);
        }
        copy(Field.POSTAL_CODE, Text.POSTAL_CODE);
        copy(Field.COUNTRY, Text.COUNTRY);
        json.writeEndObject();
    }

    private void copy(Field field, Text text) {
        name(field);
        basket.give(text, utf8);
    }

    private JsonGenerator name(Field field) {
        return json.writeName(field.encoded);
    }
}
