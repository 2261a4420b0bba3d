package larkspur.simulators;

import java.util.HexFormat;
import java.util.Objects;

/**
 * A call that has been let in.
 *
 * @param number tells it from other calls of the same position
 */
record Arrival(Request request, long number) {
    /** Where a stamped call stands in the index of positions. */
    String indexKey() {
        Stamp stamp = Objects.requireNonNull(request.stamp());
        return stamp.caller() + ' ' + stamp.position() + ' ' + HexFormat.of().toHexDigits(number);
    }
}
