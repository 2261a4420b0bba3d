package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ethlo.time.ITU;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import larkspur.events.JsonScanner;
import larkspur.rules.v1.Verdict;
import larkspur.saga.calls.Provider;
import larkspur.saga.calls.Provider.Answer;
import org.jspecify.annotations.Nullable;

/** Reads providers' answers. One that can't be read in full leaves the call in doubt. Unknown fields are passed over. */
final class Verdicts {
    private static final Answer UNREADABLE = new Provider.InDoubt("the answer can't be read");

    /** Of a result, an operation, a key or a tracking number, all of which get stored. A key may be this long. */
    private static final int MOST_FIELD_BYTES = 255;
    /** Of the stored fields of a look-up's list together. An order makes a handful of calls, and this holds hundreds. */
    private static final int MOST_LIST_BYTES = 64 << 10;

    private static final class TooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;

        TooLarge(String what, int mostBytes) {
            super("the answer's " + what + " is larger than " + mostBytes + " bytes", null, false, false);
        }
    }

    private Verdicts() {}

    private static final class Body {
        @Nullable
        String key;

        @Nullable
        String operation;

        @Nullable
        String result;

        @Nullable
        String expiresAt;

        @Nullable
        String trackingNumber;
    }

    static Answer read(byte[] json) {
        return whole(json, in -> answer(body(in)));
    }

    static Answer list(byte[] json) {
        Answer list = whole(json, in -> {
            in.expect('{');
            Answer answer = UNREADABLE;
            for (boolean first = true; in.hasEntry('}', first); first = false) {
                if (in.name().equals("verdicts")) {
                    answer = verdicts(in);
                } else {
                    in.skipValue();
                }
            }
            return answer;
        });
        return list instanceof Provider.InDoubt(String error) ? new Provider.Unusable(error) : list;
    }

    /** The key has been closed, so if it has no verdict it never will. */
    static Answer find(List<Verdict> verdicts, String key) {
        return verdicts.stream()
                .filter(verdict -> verdict.getKey().equals(key))
                .findFirst()
                .<Answer>map(verdict -> new Provider.Decided(
                        verdict.toBuilder().clearKey().clearOperation().build()))
                .orElseGet(Provider.Blocked::new);
    }

    private static Answer verdicts(JsonScanner in) {
        in.expect('[');
        List<Verdict> verdicts = new ArrayList<>();
        int bytes = 0;
        for (boolean first = true; in.hasEntry(']', first); first = false) {
            Body body = body(in);
            if (body.key == null || body.result == null) {
                throw new JsonScanner.Malformed();
            }
            if (answer(body) instanceof Provider.Decided(Verdict verdict)) {
                verdicts.add(verdict.toBuilder()
                        .setKey(body.key)
                        .setOperation(Objects.requireNonNullElse(body.operation, ""))
                        .build());
                bytes += verdicts.getLast().getSerializedSize();
                if (bytes > MOST_LIST_BYTES) {
                    throw new TooLarge("list of verdicts", MOST_LIST_BYTES);
                }
            }
        }
        return new Provider.Listed(verdicts);
    }

    private static Body body(JsonScanner in) {
        in.expect('{');
        Body body = new Body();
        for (boolean first = true; in.hasEntry('}', first); first = false) {
            String name = in.name();
            switch (name) {
                case "key" -> body.key = text(in, name);
                case "operation" -> body.operation = text(in, name);
                case "result" -> body.result = text(in, name);
                case "expires_at" -> body.expiresAt = text(in, name);
                case "tracking_number" -> body.trackingNumber = text(in, name);
                default -> in.skipValue();
            }
        }
        return body;
    }

    /** A number passes for text, since a tracking number may be one. */
    private static @Nullable String text(JsonScanner in, String name) {
        boolean quoted = in.peek() == '"';
        String text = quoted ? in.string() : in.literal();
        // A character takes at most three bytes, so the usual short text need not be encoded.
        if (3 * text.length() > MOST_FIELD_BYTES && text.getBytes(UTF_8).length > MOST_FIELD_BYTES) {
            throw new TooLarge(name, MOST_FIELD_BYTES);
        }
        return quoted || !text.equals("null") ? text : null;
    }

    private static Answer answer(Body body) {
        if (body.result == null) {
            return UNREADABLE;
        }
        if (body.result.equals("blocked")) {
            return new Provider.Blocked();
        }
        Verdict.Builder verdict = Verdict.newBuilder().setResult(body.result);
        if (body.trackingNumber != null) {
            verdict.setReceipt(body.trackingNumber);
        }
        if (body.expiresAt != null) {
            verdict.setExpiresAt(ITU.parseDateTime(body.expiresAt).toInstant().toEpochMilli());
        }
        return new Provider.Decided(verdict.build());
    }

    private static Answer whole(byte[] json, Function<JsonScanner, Answer> reading) {
        JsonScanner in = new JsonScanner(json);
        if (!in.isUtf8()) {
            return UNREADABLE;
        }
        try {
            Answer answer = reading.apply(in);
            return in.peek() == JsonScanner.END ? answer : UNREADABLE;
        } catch (TooLarge e) {
            return new Provider.InDoubt(String.valueOf(e.getMessage()));
        } catch (JsonScanner.Malformed | DateTimeException e) {
            return UNREADABLE;
        }
    }
}
