package larkspur.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import larkspur.platform.Releases;
import larkspur.platform.v1.Release;
import tools.jackson.databind.JsonNode;

/** What {@code status} and {@code up} say of the nodes' releases and the cluster version. */
record VersionStatus(JsonNode cluster) {
    void print(PrintWriter out) {
        Map<Release, List<JsonNode>> running = running();
        out.printf(
                "Release: %s%s%n",
                running.entrySet().stream()
                        .map(each -> nameOf(each.getKey())
                                + (running.size() == 1
                                        ? ""
                                        : " on node "
                                                + Table.few(
                                                        each.getValue().stream().map(node -> node.path("id")))))
                        .collect(joining("; ")),
                version() == 0 ? "" : ", at cluster version " + version());
        if (newestShared() > version()) {
            out.printf(
                    "To finish the upgrade, after which you can't go back: larkspur settings cluster-version=%d%n",
                    newestShared());
        }
        cluster.path("nodes")
                .valueStream()
                .filter(node -> node.hasNonNull("version_mismatch"))
                .findFirst()
                .ifPresent(node -> out.println(node.path("version_mismatch").asString()));
    }

    /** Whether the nodes run the same release as this command, and no upgrade is unfinished. */
    boolean isCurrent() {
        return running().keySet().stream().allMatch(Releases.CURRENT::equals) && newestShared() == version();
    }

    private int version() {
        return cluster.path("cluster_version").asInt(0);
    }

    private int newestShared() {
        return running().keySet().stream()
                .mapToInt(Release::getNewestVersion)
                .min()
                .orElse(0);
    }

    private Map<Release, List<JsonNode>> running() {
        return cluster.path("nodes")
                .valueStream()
                .filter(node -> node.path("up").asBoolean())
                .collect(groupingBy(
                        node -> Releases.of(
                                node.at("/release/name").asString(""),
                                node.at("/release/oldest_version").asInt(0),
                                node.at("/release/newest_version").asInt(0)),
                        LinkedHashMap::new,
                        toList()));
    }

    private static String nameOf(Release release) {
        return release.getName().isEmpty() ? Releases.describe(release) : release.getName();
    }
}
