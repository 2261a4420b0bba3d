package larkspur.transport;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Header fields in order. Names are in lower case, as HTTP/2 has them; a value has one character for each byte. */
public final class Headers {
    public static final Headers NONE = new Headers(new String[0]);
    private static final int STRING_OVERHEAD_BYTES = 48;

    private final String[] namesAndValues;

    private Headers(String[] namesAndValues) {
        this.namesAndValues = namesAndValues;
    }

    /** Takes a lower-case name, its value, the next name and so on. */
    public static Headers of(String... namesAndValues) {
        if (namesAndValues.length % 2 != 0) {
            throw new IllegalArgumentException("the last header has no value");
        }
        return new Headers(namesAndValues);
    }

    /** Copies HTTP/1's fields, whose names come in any case. */
    static Headers copyOf(HttpHeaders fields) {
        return new Headers(fields.entries().stream()
                .flatMap(field -> Stream.of(
                        field.getKey().toLowerCase(Locale.ROOT),
                        field.getValue().trim()))
                .toArray(String[]::new));
    }

    /** Leaves out the pseudo-headers. The decoder has refused names in upper case. */
    static Headers copyOf(Http2Headers fields) {
        String[] copy = new String[2 * fields.size()];
        int end = 0;
        for (Map.Entry<CharSequence, CharSequence> field : fields) {
            String name = field.getKey().toString();
            if (!name.startsWith(":")) {
                copy[end++] = name;
                copy[end++] = field.getValue().toString().trim();
            }
        }
        return new Headers(Arrays.copyOf(copy, end));
    }

    Http2Headers toHttp2() {
        // Nothing is looked up in a head that is sent, so it gets the smallest table.
        Http2Headers head = new DefaultHttp2Headers(false, 2);
        for (int i = 0; i < size(); i++) {
            head.add(name(i), value(i));
        }
        return head;
    }

    void forEach(BiConsumer<String, String> action) {
        for (int i = 0; i < size(); i++) {
            action.accept(name(i), value(i));
        }
    }

    /** About how much of the heap the fields take. */
    int weightBytes() {
        int weight = 0;
        for (String text : namesAndValues) {
            weight += STRING_OVERHEAD_BYTES + text.length();
        }
        return weight;
    }

    public Headers with(String name, String value) {
        String[] longer = Arrays.copyOf(namesAndValues, namesAndValues.length + 2);
        longer[longer.length - 2] = name;
        longer[longer.length - 1] = value;
        return new Headers(longer);
    }

    /** The field's value. The values of a repeated field are joined by commas, as RFC 9110 has it. */
    public @Nullable String get(String name) {
        String found = null;
        for (int i = 0; i < size(); i++) {
            if (name(i).equals(name)) {
                found = found == null ? value(i) : found + ", " + value(i);
            }
        }
        return found;
    }

    public int size() {
        return namesAndValues.length / 2;
    }

    public String name(int index) {
        return namesAndValues[2 * index];
    }

    public String value(int index) {
        return namesAndValues[2 * index + 1];
    }
}
