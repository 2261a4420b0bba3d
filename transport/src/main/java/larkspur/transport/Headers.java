package larkspur.transport;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Header fields in order. Names are in lower case, as HTTP/2 has them; a value has one character for each byte. */
public final class Headers {
    public static final Headers NONE = new Headers(new String[0]);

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
