package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * The decoded segments of a path, from the empty one before its first slash. A slash at the end makes no difference. Most segments
 * are only compared, so they are not cut out.
 */
final class Segments {
    /** As many as the longest route has. */
    private static final int USUAL_SEGMENTS = 7;

    static final Segments NONE = new Segments("");

    /** The bytes of the segments, as one character each, with one more between each two segments. */
    private final String text;

    private final byte[] bytes;

    private int[] ends = new int[USUAL_SEGMENTS];
    private int size;

    Segments(String path) {
        int length = path.length();
        while (length > 0 && path.charAt(length - 1) == '/') {
            length--;
        }
        for (int at = path.indexOf('/'); at >= 0 && at < length; at = path.indexOf('/', at + 1)) {
            endSegment(at);
        }
        endSegment(length);
        text = path.indexOf('%') >= 0 ? decode(path) : path;
        bytes = text.getBytes(ISO_8859_1);
    }

    private void endSegment(int at) {
        if (size == ends.length) {
            ends = Arrays.copyOf(ends, 2 * size);
        }
        ends[size++] = at;
    }

    /** Moves the ends to where they are in the result. */
    private String decode(String path) {
        StringBuilder decoded = new StringBuilder();
        int start = 0;
        for (int i = 0; i < size; i++) {
            // Only in a query does a plus stand for a space.
            decoded.append(Query.decode(path.substring(start, ends[i]).replace("+", "%2B"), "path", ISO_8859_1));
            start = ends[i] + 1;
            ends[i] = decoded.length();
            decoded.append('/');
        }
        return decoded.toString();
    }

    int size() {
        return size;
    }

    String get(int index) {
        return new String(bytes, start(index), ends[index] - start(index), UTF_8);
    }

    boolean has(int index, String segment) {
        return ends[index] - start(index) == segment.length() && text.startsWith(segment, start(index));
    }

    private int start(int index) {
        return index == 0 ? 0 : ends[index - 1] + 1;
    }
}
