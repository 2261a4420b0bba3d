package larkspur.spi;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * How far a Raft group had got when it sent a request: its fence, and the term and index of its last committed write. Providers
 * store it, and compare only its text.
 */
public record Position(Fence fence, int term, long index) implements Comparable<Position> {
    /** No position is above this one. */
    public static final Position HIGHEST =
            new Position(new Fence(Integer.MAX_VALUE, Integer.MAX_VALUE, -1), Integer.MAX_VALUE, Long.MAX_VALUE);

    private static final Pattern FORM = Pattern.compile(".{34}-[0-7][0-9a-f]{7}-[0-7][0-9a-f]{15}");
    private static final HexFormat HEX = HexFormat.of();

    /** Throws {@link IllegalArgumentException} if the text is not that of a position. */
    public static Position parse(String text) {
        if (!FORM.matcher(text).matches()) {
            throw new IllegalArgumentException("not a position");
        }
        return new Position(
                Fence.parse(text.substring(0, 34)),
                HexFormat.fromHexDigits(text, 35, 43),
                HexFormat.fromHexDigitsToLong(text, 44, 60));
    }

    public String text() {
        return fence.text() + '-' + HEX.toHexDigits(term) + '-' + HEX.toHexDigits(index);
    }

    /** The text of the position that differs from a given one only in its index. */
    public static String withIndex(String text, long index) {
        byte[] digits = text.getBytes(ISO_8859_1);
        for (int place = 0; place < 2 * Long.BYTES; place++) {
            digits[digits.length - 1 - place] = (byte) Character.forDigit((int) (index >>> (4 * place)) & 0xf, 16);
        }
        return new String(digits, ISO_8859_1);
    }

    @Override
    public int compareTo(Position other) {
        return text().compareTo(other.text());
    }

    @Override
    public String toString() {
        return text();
    }
}
