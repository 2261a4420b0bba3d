package larkspur.cli;

import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One fault in a schedule, with all that chance decides about it.
 *
 * @param nodes every node that the cluster has by then, beginning with the fault's A, B and C
 * @param seed for its smaller choices, such as which bit to flip
 */
record ScheduledFault(Fault fault, List<Integer> nodes, Duration time, long seed) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\b[ABCT]\\b");

    String describe() {
        return PLACEHOLDER
                .matcher(fault.description)
                .replaceAll(found -> found.group().equals("T")
                        ? time.toSeconds() + " s"
                        : "node " + nodes.get(found.group().charAt(0) - 'A'));
    }
}
