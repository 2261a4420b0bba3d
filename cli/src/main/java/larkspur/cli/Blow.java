package larkspur.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One fault in a schedule, with all that chance decides about it.
 *
 * @param nodes every node that the cluster has by then, beginning with the fault's A, B and C
 * @param seed for its smaller choices, such as which bit to flip
 */
record Blow(Fault fault, List<Integer> nodes, Duration time, long seed) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\b[ABCT]\\b");
    /** From just past a failover to just past the timeout of a call to a provider. */
    private static final int SHORTEST_SECONDS = 3;

    private static final int LONGEST_SECONDS = 12;

    /**
     * Each round has every one of these faults, in an order of its own. The promises assume one lost disk at a time, and
     * damaged rows may lie unread for long. So once a node has them, no other loses its disk until that one is wiped.
     */
    static List<Blow> schedule(long seed, int nodeCount, List<Fault> faults, int rounds) {
        var random = new Random(seed);
        var nodes = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
        var blows = new ArrayList<Blow>();
        int damaged = -1;
        for (int round = 0; round < rounds; round++) {
            var deck = new ArrayList<>(faults);
            Collections.shuffle(deck, random);
            for (Fault fault : deck) {
                Collections.shuffle(nodes, random);
                if (fault.losesDisk() && damaged >= 0) {
                    Collections.swap(nodes, 0, nodes.indexOf(damaged));
                }
                if (fault == Fault.CORRUPT_ROWS || fault == Fault.WIPE) {
                    damaged = fault == Fault.WIPE ? -1 : nodes.getFirst();
                }
                var time = Duration.ofSeconds(random.nextInt(SHORTEST_SECONDS, LONGEST_SECONDS + 1));
                blows.add(new Blow(fault, List.copyOf(nodes), time, random.nextLong()));
            }
        }
        return blows;
    }

    String describe() {
        return PLACEHOLDER
                .matcher(fault.description)
                .replaceAll(found -> found.group().equals("T")
                        ? time.toSeconds() + " s"
                        : "node " + nodes.get(found.group().charAt(0) - 'A'));
    }
}
