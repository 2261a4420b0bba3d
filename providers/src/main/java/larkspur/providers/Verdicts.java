package larkspur.providers;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import larkspur.rules.v1.Verdict;
import larkspur.saga.Provider;
import larkspur.saga.Provider.Answer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Reads providers' answers. One that can't be read in full leaves the call in doubt. */
final class Verdicts {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final ObjectReader ONE = JSON.readerFor(Body.class);
    private static final ObjectReader MANY = JSON.readerFor(Lookup.class);
    private static final Answer UNREADABLE = new Provider.InDoubt("the answer can't be read");

    private Verdicts() {}

    record Body(
            @Nullable String key,
            @Nullable String result,
            @JsonProperty("expires_at") @Nullable String expiresAt,
            @JsonProperty("tracking_number") @Nullable String trackingNumber) {}

    record Lookup(@Nullable List<@Nullable Body> verdicts) {}

    static Answer read(byte[] json) {
        return readable(() -> answer(ONE.readValue(json)));
    }

    /** The key has been closed, so if it has no verdict it never will. */
    static Answer find(byte[] json, String key) {
        return readable(() -> {
            Lookup lookup = MANY.readValue(json);
            if (lookup == null || lookup.verdicts() == null) {
                return UNREADABLE;
            }
            for (Body body : lookup.verdicts()) {
                if (body == null || body.key() == null) {
                    return UNREADABLE;
                }
                if (body.key().equals(key)) {
                    return answer(body);
                }
            }
            return new Provider.Blocked();
        });
    }

    private static Answer answer(@Nullable Body body) {
        if (body == null || body.result() == null) {
            return UNREADABLE;
        }
        if (body.result().equals("blocked")) {
            return new Provider.Blocked();
        }
        Verdict.Builder verdict = Verdict.newBuilder().setResult(body.result());
        if (body.trackingNumber() != null) {
            verdict.setReceipt(body.trackingNumber());
        }
        if (body.expiresAt() != null) {
            verdict.setExpiresAt(Instant.parse(body.expiresAt()).toEpochMilli());
        }
        return new Provider.Decided(verdict.build());
    }

    private static Answer readable(Supplier<Answer> reading) {
        try {
            return reading.get();
        } catch (JacksonException | DateTimeException | ArithmeticException e) {
            return UNREADABLE;
        }
    }
}
