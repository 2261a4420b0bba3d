package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ethlo.time.ITU;
import com.ethlo.time.LeapSecondException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import larkspur.events.JsonScanner;
import larkspur.events.Operation;
import larkspur.rules.v1.Verdict;
import larkspur.saga.calls.Provider;
import larkspur.saga.calls.Provider.Answer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads providers' answers. One that can't be read in full leaves the call in doubt. Unknown fields are passed over. */
final class Verdicts {
    private static final Logger LOG = LoggerFactory.getLogger(Verdicts.class);
    private static final Answer UNREADABLE = new Provider.InDoubt("the answer can't be read");
    private static final String NO_EXPIRY =
            "the answer says authorized, but its expires_at is missing or is not a time like 2027-01-12T09:30:00Z";

    /** RFC 3339 sets no limit on decimals, and the parser takes nine. */
    private static final Pattern FINER_THAN_NANOS = Pattern.compile("(\\.\\d{9})\\d+");

    /** Of a result, an operation or a key, all of which get stored. A key may be this long. */
    private static final int MOST_FIELD_BYTES = 255;
    /** Room for a link. Intake counts on all that an order holds besides its basket staying under 2 KiB. */
    private static final int MOST_TRACKING_BYTES = 512;
    /** Of the stored fields of a look-up's list together. An order makes a handful of calls, and this holds hundreds. */
    private static final int MOST_LIST_BYTES = 64 << 10;

    private static final class TooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;

        TooLarge(String what, int mostBytes) {
            super("the answer's " + what + " is larger than " + mostBytes + " bytes", null, false, false);
        }
    }

    /** A faulty adapter gives the same answer to every call, so each fault is logged once. */
    private final Set<String> logged = new HashSet<>();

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

        @Nullable
        String notExecuted;
    }

    Answer read(byte[] json) {
        Answer answer = whole(json, in -> answer(body(in)));
        return answer instanceof Provider.Decided(Verdict verdict) && lacksExpiry(verdict)
                ? new Provider.InDoubt(warnOnce(NO_EXPIRY))
                : answer;
    }

    Answer list(byte[] json) {
        Answer list = entries(json);
        return list instanceof Provider.Listed(List<Verdict> verdicts)
                        && verdicts.stream().anyMatch(Verdicts::lacksExpiry)
                ? new Provider.Unusable(warnOnce(NO_EXPIRY))
                : list;
    }

    /** The key has been closed, so if it has no verdict it never will. */
    Answer find(byte[] json, String key) {
        Answer list = entries(json);
        if (!(list instanceof Provider.Listed(List<Verdict> verdicts))) {
            return list;
        }
        return verdicts.stream()
                .filter(verdict -> verdict.getKey().equals(key))
                .findFirst()
                .<Answer>map(verdict -> lacksExpiry(verdict)
                        ? new Provider.Unusable(warnOnce(NO_EXPIRY))
                        : new Provider.Decided(
                                verdict.toBuilder().clearKey().clearOperation().build()))
                .orElseGet(Provider.Blocked::new);
    }

    /** Whether a refusal's body has the provider's word that nothing has executed under this key. */
    static boolean saysNotExecuted(byte[] json, String key) {
        return whole(json, in -> key.equals(body(in).notExecuted) ? new Provider.Refused("") : UNREADABLE)
                instanceof Provider.Refused;
    }

    /** A hold with no end would pass for one that never ends, and goods would be booked on it however late. */
    private static boolean lacksExpiry(Verdict verdict) {
        return verdict.getExpiresAt() == 0
                && Operation.Result.AUTHORIZED.isIn(verdict)
                && (verdict.getOperation().isEmpty() || verdict.getOperation().equals(Operation.AUTHORIZE.word()));
    }

    private Answer entries(byte[] json) {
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

    private Answer verdicts(JsonScanner in) {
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
                case "expires_at" -> body.expiresAt = scalar(in);
                case "tracking_number" -> body.trackingNumber = scalar(in);
                case "not_executed" -> body.notExecuted = scalar(in);
                default -> in.skipValue();
            }
        }
        return body;
    }

    private static @Nullable String text(JsonScanner in, String name) {
        String text = scalar(in);
        if (text != null && isLonger(text, MOST_FIELD_BYTES)) {
            throw new TooLarge(name, MOST_FIELD_BYTES);
        }
        return text;
    }

    /** A number passes for text, since a tracking number may be one. A list or an object is as good as absent. */
    private static @Nullable String scalar(JsonScanner in) {
        int first = in.peek();
        if (first == '{' || first == '[') {
            in.skipValue();
            return null;
        }
        String text = first == '"' ? in.string() : in.literal();
        return first == '"' || !text.equals("null") ? text : null;
    }

    /** A character takes at most three bytes, so the usual short text need not be encoded. */
    private static boolean isLonger(String text, int mostBytes) {
        return 3 * text.length() > mostBytes && text.getBytes(UTF_8).length > mostBytes;
    }

    private Answer answer(Body body) {
        if (body.result == null) {
            return UNREADABLE;
        }
        if (body.result.equals("blocked")) {
            return new Provider.Blocked();
        }
        Verdict.Builder verdict = Verdict.newBuilder().setResult(body.result);
        if (body.trackingNumber != null && isLonger(body.trackingNumber, MOST_TRACKING_BYTES)) {
            // The goods are booked whatever their label says, and a number that was cut short would be a wrong one.
            warnOnce("a tracking_number is larger than " + MOST_TRACKING_BYTES + " bytes, so its order shows none");
        } else if (body.trackingNumber != null) {
            verdict.setReceipt(body.trackingNumber);
        }
        if (body.expiresAt != null) {
            verdict.setExpiresAt(epochMillis(body.expiresAt));
        }
        return new Provider.Decided(verdict.build());
    }

    /** Zero if it is not a time after 1970. */
    private static long epochMillis(String time) {
        try {
            String readable = time.indexOf('.') < 0
                    ? time
                    : FINER_THAN_NANOS.matcher(time).replaceFirst("$1");
            return Math.max(0, ITU.parseDateTime(readable).toInstant().toEpochMilli());
        } catch (LeapSecondException e) {
            return e.getNearestDateTime().toInstant().toEpochMilli();
        } catch (DateTimeException e) {
            return 0;
        }
    }

    private String warnOnce(String fault) {
        if (logged.add(fault)) {
            LOG.warn("A provider breaks its API: {}", fault);
        }
        return fault;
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
        } catch (JsonScanner.Malformed e) {
            return UNREADABLE;
        }
    }
}
