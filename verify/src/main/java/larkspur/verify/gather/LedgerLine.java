package larkspur.verify.gather;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import larkspur.load.history.Micros;
import larkspur.verify.v1.Call;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** A line of {@code GET /sim/ledger}. The contents of a call that the provider found invalid may be anything. */
public record LedgerLine(
        int v,
        long seq,
        @Nullable String order,
        @Nullable String key,
        @Nullable String operation,
        boolean executed,
        @Nullable String result,
        @Nullable Instant receivedAt,
        @Nullable Instant executedAt,
        @Nullable Instant expiresAt,
        @Nullable String trackingNumber,
        @Nullable JsonNode contents) {

    public static final ObjectReader READER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build()
            .readerFor(LedgerLine.class);

    private static final int VERSION = 1;
    private static final List<String> ADDRESS =
            List.of("name", "line1", "line2", "city", "region", "postal_code", "country");

    static void requireKnown(int version) throws IOException {
        if (version != VERSION) {
            throw new IOException("A ledger has format " + version + ", and this build reads format " + VERSION);
        }
    }

    public Call toCall() throws IOException {
        requireKnown(v);
        Call.Builder call = Call.newBuilder()
                .setSeq(seq)
                .setOrder(text(order))
                .setKey(text(key))
                .setOperation(text(operation))
                .setExecuted(executed)
                .setResult(text(result))
                .setReceivedMicros(micros(receivedAt))
                .setExecutedMicros(micros(executedAt))
                .setExpiresMicros(micros(expiresAt))
                .setTrackingNumber(text(trackingNumber));
        if (contents == null) {
            return call.build();
        }
        call.setCustomer(contents.path("customer").asString(""))
                .setOf(contents.path("of").asString(""))
                .setAmount(contents.path("amount").asLong(0))
                .setCurrency(contents.path("currency").asString(""))
                .setPaymentToken(contents.path("payment_token").asString(""));
        for (JsonNode line : contents.path("lines")) {
            call.addSkus(line.path("sku").asString(""))
                    .addQuantities(line.path("quantity").asInt(0));
        }
        if (contents.has("ship_to")) {
            for (String field : ADDRESS) {
                call.addShipTo(contents.path("ship_to").path(field).asString(""));
            }
        }
        return call.build();
    }

    private static String text(@Nullable String text) {
        return Objects.requireNonNullElse(text, "");
    }

    private static long micros(@Nullable Instant time) {
        return time == null ? 0 : Micros.of(time);
    }
}
