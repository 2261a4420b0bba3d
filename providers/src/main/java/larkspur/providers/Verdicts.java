package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ethlo.time.ITU;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import larkspur.rules.v1.Verdict;
import larkspur.saga.calls.Provider;
import larkspur.saga.calls.Provider.Answer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Reads providers' answers. One that can't be read in full leaves the call in doubt. Unknown fields are passed over. */
final class Verdicts {
    private static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();
    private static final Answer UNREADABLE = new Provider.InDoubt("the answer can't be read");

    /** Longer than a result alone, and shorter than one with a time. */
    private static final int MOST_BARE_BYTES = 40;

    private static final int MOST_REMEMBERED = 32;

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

    private final Map<ByteBuffer, Answer> bare = new HashMap<>();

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

    /** Half of all answers are one of a few words, whose reading costs less than setting a parser up. Those are read once. */
    Answer read(byte[] json) {
        if (json.length > MOST_BARE_BYTES) {
            return parse(json);
        }
        if (bare.size() > MOST_REMEMBERED) {
            bare.clear();
        }
        return bare.computeIfAbsent(ByteBuffer.wrap(json), _ -> parse(json));
    }

    private static Answer parse(byte[] json) {
        return whole(json, parser -> answer(body(parser)));
    }

    static Answer list(byte[] json) {
        return whole(json, parser -> {
            expect(parser, JsonToken.START_OBJECT);
            Answer answer = UNREADABLE;
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                if (name.equals("verdicts")) {
                    answer = verdicts(parser);
                } else {
                    parser.skipChildren();
                }
            }
            return answer;
        });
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

    private static Answer verdicts(JsonParser parser) {
        expect(parser, JsonToken.START_ARRAY);
        List<Verdict> verdicts = new ArrayList<>();
        int bytes = 0;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            Body body = body(parser);
            if (body.key == null || body.result == null) {
                throw new StreamReadException(parser, "Expected a key and a result");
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

    private static Body body(JsonParser parser) {
        expect(parser, JsonToken.START_OBJECT);
        Body body = new Body();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case "key" -> body.key = text(parser);
                case "operation" -> body.operation = text(parser);
                case "result" -> body.result = text(parser);
                case "expires_at" -> body.expiresAt = text(parser);
                case "tracking_number" -> body.trackingNumber = text(parser);
                default -> parser.skipChildren();
            }
        }
        return body;
    }

    private static @Nullable String text(JsonParser parser) {
        if (parser.currentToken().isStructStart()) {
            throw new StreamReadException(parser, "Expected text");
        }
        String text = parser.getValueAsString();
        // A character takes at most three bytes, so the usual short text need not be encoded.
        if (text != null && 3 * text.length() > MOST_FIELD_BYTES && text.getBytes(UTF_8).length > MOST_FIELD_BYTES) {
            throw new TooLarge(parser.currentName(), MOST_FIELD_BYTES);
        }
        return text;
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

    private static Answer whole(byte[] json, Function<JsonParser, Answer> reading) {
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
            parser.nextToken();
            Answer answer = reading.apply(parser);
            return parser.nextToken() == null ? answer : UNREADABLE;
        } catch (TooLarge e) {
            return new Provider.InDoubt(String.valueOf(e.getMessage()));
        } catch (JacksonException | DateTimeException e) {
            return UNREADABLE;
        }
    }

    private static void expect(JsonParser parser, JsonToken token) {
        if (parser.currentToken() != token) {
            throw new StreamReadException(parser, "Expected " + token);
        }
    }
}
