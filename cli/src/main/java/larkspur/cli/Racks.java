package larkspur.cli;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The machines and zones that a local cluster pretends to be on. Nodes go round the machines, and machines round the zones.
 *
 * @param machines 0 if each node is one
 * @param zones 0 for none
 */
record Racks(int machines, int zones) {
    static final String MACHINES = "--machines";
    static final String ZONES = "--zones";
    static final Racks NONE = new Racks(0, 0);

    /** As they are stored among a plan's options. */
    static Racks in(Map<String, String> options) {
        return new Racks(
                Integer.parseInt(options.getOrDefault(MACHINES, "0")),
                Integer.parseInt(options.getOrDefault(ZONES, "0")));
    }

    Map<String, String> addedTo(Map<String, String> options) {
        Map<String, String> all = new HashMap<>(options);
        all.compute(MACHINES, (_, _) -> machines == 0 ? null : Integer.toString(machines));
        all.compute(ZONES, (_, _) -> zones == 0 ? null : Integer.toString(zones));
        return all;
    }

    void requireFor(int nodes) {
        if (machines != 0 && (machines < Resizing.COPIES || machines > nodes)) {
            throw new IllegalArgumentException(
                    "--machines must be at least 3, one for each copy of an order, and no more than --nodes");
        }
        if (zones < 0 || zones > (machines == 0 ? nodes : machines)) {
            throw new IllegalArgumentException("--zones must be at least 1, and no more than there are machines");
        }
    }

    int machineOf(int node) {
        return machines == 0 ? node : node % machines;
    }

    int zoneOf(int node) {
        return zones == 0 ? machineOf(node) : machineOf(node) % zones;
    }

    List<String> optionsOf(int node) {
        List<String> machine = machines == 0 ? List.of() : List.of("--machine=machine-" + machineOf(node));
        return zones == 0
                ? machine
                : Stream.concat(machine.stream(), Stream.of("--zone=zone-" + zoneOf(node)))
                        .toList();
    }
}
