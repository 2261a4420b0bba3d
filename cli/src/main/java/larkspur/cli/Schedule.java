package larkspur.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Draws blows that stay within what is promised, which is one lost disk at a time. Damaged rows may lie unread for long, so once a
 * node has them no other loses its disk, until that one is wiped or leaves.
 */
final class Schedule {
    /** From just past a failover to just past the timeout of a call to a provider. */
    private static final int SHORTEST_SECONDS = 3;

    private static final int LONGEST_SECONDS = 12;
    private static final int NOBODY = -1;

    private final Racks racks;
    private final Random random;
    private final List<Integer> nodes;
    private final List<ScheduledFault> blows = new ArrayList<>();
    private int nextNode;
    private int damaged = NOBODY;

    private Schedule(long seed, int nodeCount, Racks racks) {
        this.racks = racks;
        random = new Random(seed);
        nodes = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
        nextNode = nodeCount;
    }

    /** Each round has every one of these faults, in an order of its own. A node joins first if one can't be spared. */
    static List<ScheduledFault> draw(long seed, int nodeCount, Racks racks, List<Fault> faults, int rounds) {
        var schedule = new Schedule(seed, nodeCount, racks);
        for (int round = 0; round < rounds; round++) {
            var deck = new ArrayList<>(faults);
            Collections.shuffle(deck, schedule.random);
            deck.forEach(schedule::add);
        }
        return schedule.blows;
    }

    private boolean canSpare(int node) {
        return nodes.stream()
                        .filter(other -> other != node)
                        .map(racks::machineOf)
                        .distinct()
                        .count()
                >= Resizing.COPIES;
    }

    private void add(Fault fault) {
        while (fault.removesNode() && !nodes.stream().allMatch(this::canSpare)) {
            add(Fault.JOIN);
        }
        Collections.shuffle(nodes, random);
        if (fault.addsNode()) {
            nodes.addFirst(nextNode++);
        } else if (fault.losesDisk() && damaged != NOBODY) {
            Collections.swap(nodes, 0, nodes.indexOf(damaged));
        }
        var time = Duration.ofSeconds(random.nextInt(SHORTEST_SECONDS, LONGEST_SECONDS + 1));
        blows.add(new ScheduledFault(fault, List.copyOf(nodes), time, random.nextLong()));

        int struck = fault.removesNode() ? nodes.removeFirst() : nodes.getFirst();
        if (fault == Fault.CORRUPT_ROWS) {
            damaged = struck;
        } else if (struck == damaged && (fault == Fault.WIPE || fault.removesNode())) {
            damaged = NOBODY;
        }
    }
}
