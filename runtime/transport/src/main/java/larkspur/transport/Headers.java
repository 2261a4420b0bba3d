package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Header fields in order. Names are in lower case, as HTTP/2 has them; a value has one character for each byte.
 *
 * <p>They are kept as HPACK's tables keep them, so a field that repeats is not hashed, compared or converted again. Make those
 * that many messages share once, and add the rest {@link #with}.
 */
public final class Headers {
    public static final Headers NONE = new Headers(new AsciiString[0]);
    private static final int TEXT_OVERHEAD_BYTES = 48;

    /** The names of fields whose values differ from one message to the next. Indexing them would only evict those that repeat. */
    static final List<AsciiString> VARYING = List.of(
            PseudoHeaderName.PATH.value(),
            HttpHeaderNames.CONTENT_LENGTH,
            AsciiString.cached("idempotency-key"),
            HttpHeaderNames.LOCATION,
            AsciiString.cached("execute-before"),
            AsciiString.cached("traceparent"));

    private final AsciiString[] namesAndValues;

    Headers(AsciiString[] namesAndValues) {
        this.namesAndValues = namesAndValues;
    }

    /** Takes a lower-case name, its value, the next name and so on. */
    public static Headers of(String... namesAndValues) {
        if (namesAndValues.length % 2 != 0) {
            throw new IllegalArgumentException("the last header has no value");
        }
        AsciiString[] encoded = new AsciiString[namesAndValues.length];
        Arrays.setAll(encoded, i -> i % 2 == 0 ? encodeName(namesAndValues[i]) : encode(namesAndValues[i]));
        return new Headers(encoded);
    }

    /** Copies HTTP/1's fields, whose names come in any case. */
    static Headers copyOf(HttpHeaders fields) {
        AsciiString[] copy = new AsciiString[2 * fields.size()];
        Iterator<Map.Entry<CharSequence, CharSequence>> each = fields.iteratorCharSequence();
        for (int i = 0; i < copy.length; i += 2) {
            Map.Entry<CharSequence, CharSequence> field = each.next();
            copy[i] = AsciiString.of(field.getKey()).toLowerCase();
            copy[i + 1] = encode(field.getValue().toString());
        }
        return new Headers(copy);
    }

    static AsciiString encode(String text) {
        return new AsciiString(text.getBytes(ISO_8859_1), false);
    }

    private static AsciiString encodeName(String name) {
        for (int i = 0; i < VARYING.size(); i++) {
            if (VARYING.get(i).toString().equals(name)) {
                return VARYING.get(i);
            }
        }
        return encode(name);
    }

    /** The name's place in {@link #VARYING}, or -1. Names made here are those very objects. */
    @SuppressWarnings({"ReferenceEquality", "UndefinedEquals"})
    static int varyingIndex(CharSequence name) {
        for (int i = 0; i < VARYING.size(); i++) {
            if (VARYING.get(i) == name) {
                return i;
            }
        }
        return -1;
    }

    /** Names and values in turn. Don't change them. */
    AsciiString[] encoded() {
        return namesAndValues;
    }

    void forEach(BiConsumer<AsciiString, AsciiString> action) {
        for (int i = 0; i < namesAndValues.length; i += 2) {
            action.accept(namesAndValues[i], namesAndValues[i + 1]);
        }
    }

    Headers without(String name) {
        return keeping(index -> !isNamed(index, name));
    }

    /** Those that many messages may share. */
    Headers withoutVarying() {
        return keeping(index -> varyingIndex(namesAndValues[2 * index]) < 0);
    }

    private Headers keeping(IntPredicate kept) {
        AsciiString[] copy = new AsciiString[namesAndValues.length];
        int length = 0;
        for (int index = 0; index < size(); index++) {
            if (kept.test(index)) {
                copy[length++] = namesAndValues[2 * index];
                copy[length++] = namesAndValues[2 * index + 1];
            }
        }
        return new Headers(Arrays.copyOf(copy, length));
    }

    /** About how much of the heap the fields take. */
    public int weightBytes() {
        int weight = 0;
        for (AsciiString text : namesAndValues) {
            weight += TEXT_OVERHEAD_BYTES + text.length();
        }
        return weight;
    }

    public Headers with(String name, String value) {
        return with(encodeName(name), encode(value));
    }

    /** Takes the array over. */
    public Headers with(String name, byte[] value) {
        return with(encodeName(name), new AsciiString(value, false));
    }

    public Headers with(Headers more) {
        AsciiString[] longer = Arrays.copyOf(namesAndValues, namesAndValues.length + more.namesAndValues.length);
        System.arraycopy(more.namesAndValues, 0, longer, namesAndValues.length, more.namesAndValues.length);
        return new Headers(longer);
    }

    Headers with(AsciiString name, AsciiString value) {
        AsciiString[] longer = new AsciiString[namesAndValues.length + 2];
        System.arraycopy(namesAndValues, 0, longer, 0, namesAndValues.length);
        longer[longer.length - 2] = name;
        longer[longer.length - 1] = value;
        return new Headers(longer);
    }

    /** The field's value. The values of a repeated field are joined by commas, or those of a cookie by semicolons. */
    public @Nullable String get(String name) {
        String found = null;
        for (int i = 0; i < size(); i++) {
            if (isNamed(i, name)) {
                found = found == null ? value(i) : found + (name.equals("cookie") ? "; " : ", ") + value(i);
            }
        }
        return found;
    }

    public boolean has(String name) {
        for (int i = size() - 1; i >= 0; i--) {
            if (isNamed(i, name)) {
                return true;
            }
        }
        return false;
    }

    private boolean isNamed(int index, String name) {
        return namesAndValues[2 * index].length() == name.length()
                && name(index).equals(name);
    }

    public int size() {
        return namesAndValues.length / 2;
    }

    public String name(int index) {
        return namesAndValues[2 * index].toString();
    }

    public String value(int index) {
        return namesAndValues[2 * index + 1].toString().trim();
    }
}
