package larkspur.api;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import larkspur.events.v1.Reason;
import larkspur.transport.Headers;
import larkspur.transport.HttpResponse;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** How the API writes values. Where protobuf has an empty string or a zero time for "none", JSON has null. */
final class Json {
    static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    static final Headers HEADERS = Headers.of("content-type", "application/json", "cache-control", "no-store");

    private Json() {}

    static HttpResponse response(int status, Consumer<JsonGenerator> fields) {
        return new HttpResponse(status, HEADERS, object(fields));
    }

    static byte[] object(Consumer<JsonGenerator> fields) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
            json.writeStartObject();
            fields.accept(json);
            json.writeEndObject().writeRaw('\n');
        }
        return bytes.toByteArray();
    }

    static <T> void object(JsonGenerator json, String name, T value, BiConsumer<JsonGenerator, T> fields) {
        json.writeObjectPropertyStart(name);
        fields.accept(json, value);
        json.writeEndObject();
    }

    static <T> void objects(JsonGenerator json, String name, List<T> values, BiConsumer<JsonGenerator, T> fields) {
        json.writeArrayPropertyStart(name);
        for (T value : values) {
            json.writeStartObject();
            fields.accept(json, value);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    static void numbers(JsonGenerator json, String name, List<Integer> values) {
        json.writeArrayPropertyStart(name);
        values.forEach(json::writeNumber);
        json.writeEndArray();
    }

    static void text(JsonGenerator json, String name, String value) {
        json.writeStringProperty(name, value.isEmpty() ? null : value);
    }

    static void time(JsonGenerator json, String name, long epochMillis) {
        new Times().write(json.writeName(name), epochMillis);
    }

    static void reason(JsonGenerator json, Reason reason) {
        json.writeStringProperty("reason", reason == Reason.NO_REASON ? null : name(reason));
    }

    static String name(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
