package larkspur.directory;

import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import larkspur.directory.v1.Profile;

/** The failure domains that a node is in. An empty name stands for a zone or a machine that the node has to itself. */
public record Location(String zone, String machine) {
    private static final Pattern HOST = Pattern.compile("https?://(.+):\\d+");
    private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d+){3}|\\[(::1|0:0:0:0:0:0:0:1)]");

    /** One shared machine outweighs every zone that a group can share. */
    private static final int MACHINE_WEIGHT = 4;

    /** A node that names no machine is on the host of its URL. On loopback each node counts as one, so that a cluster can be tried out. */
    public static Location of(Profile profile) {
        Matcher url = HOST.matcher(profile.getUrl());
        String host = url.matches() && !LOOPBACK.matcher(url.group(1)).matches() ? url.group(1) : "";
        return new Location(profile.getZone(), profile.getMachine().isEmpty() ? host : profile.getMachine());
    }

    boolean sharesMachineWith(Location other) {
        return !machine.isEmpty() && machine.equals(other.machine);
    }

    boolean sharesZoneWith(Location other) {
        return !zone.isEmpty() && zone.equals(other.zone);
    }

    /** How bad it is for a group to have replicas at both. 0 if they have no domain in common. */
    int closenessTo(Location other) {
        return (sharesMachineWith(other) ? MACHINE_WEIGHT : 0) + (sharesZoneWith(other) ? 1 : 0);
    }

    /** @param nodes one location for each node */
    static long countMachines(Stream<Location> nodes) {
        return countNames(nodes.map(Location::machine).toList());
    }

    /** Nodes that name no zone share one only if they share a machine. */
    static long countZones(Stream<Location> nodes) {
        List<Location> all = nodes.toList();
        return countNames(all.stream()
                        .map(Location::zone)
                        .filter(zone -> !zone.isEmpty())
                        .toList())
                + countMachines(all.stream().filter(node -> node.zone.isEmpty()));
    }

    private static long countNames(List<String> names) {
        return names.stream().filter(String::isEmpty).count()
                + names.stream().filter(name -> !name.isEmpty()).distinct().count();
    }

    public static boolean areOnSeparateMachines(Collection<Location> nodes) {
        return countMachines(nodes.stream()) == nodes.size();
    }
}
