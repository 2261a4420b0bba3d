package larkspur.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;

import java.io.PrintWriter;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The closed and the waiting shards, and the missing fences in an answer of {@code /v1/cluster}. */
record FenceStatus(JsonNode cluster) {
    Set<Integer> closedShards() {
        return entries("closed_shards").map(FenceStatus::shard).collect(toCollection(TreeSet::new));
    }

    /** Those that have served nothing since a cold start, and have not closed. */
    Set<Integer> waitingShards() {
        return entries("waiting_shards").map(FenceStatus::shard).collect(toCollection(TreeSet::new));
    }

    boolean needsRecovery() {
        return !closedShards().isEmpty() || missing(true).findAny().isPresent();
    }

    /** @param recover the command that recovers this cluster */
    void print(PrintWriter out, String recover) {
        shardsBy("reason", entries("closed_shards"))
                .forEach((reason, shards) -> out.printf("Closed, in %s: %s.%n", named(shards), reason));
        if (entries("closed_shards").anyMatch(entry -> entry.path("recovering").asBoolean())) {
            out.printf("A recovery has begun. `%s` follows it, and says if it needs an option.%n", recover);
        } else if (!closedShards().isEmpty()) {
            out.printf(
                    "A closed shard answers 503 and calls no provider. If a disk is not mounted or a second cluster runs, mend that"
                            + " first. If these folders are the ones to keep, run `%s`.%n",
                    recover);
        }
        shardsBy("reason", entries("waiting_shards"))
                .forEach((reason, shards) -> out.printf(
                        "Waiting since the nodes started, in %s: %s. Until that ends, its customers get 503.%n",
                        named(shards), reason));
        shardsBy("region", missing(true))
                .forEach((region, shards) -> out.printf(
                        "%s has lost the fence of %s, and gets no calls. Check its address. If its adapter has lost data, run `%s`.%n",
                        region, named(shards), recover));
        shardsBy("region", missing(false))
                .forEach((region, shards) -> out.printf(
                        "%s has not taken the fence of %s yet, and calls wait until it has.%n", region, named(shards)));
    }

    /** Groups the shards of these entries by one of their fields. */
    static Map<String, SortedSet<Integer>> shardsBy(String field, Stream<JsonNode> entries) {
        return entries.collect(groupingBy(
                entry -> Table.text(entry.path(field)),
                TreeMap::new,
                mapping(FenceStatus::shard, toCollection(TreeSet::new))));
    }

    static String named(Set<Integer> shards) {
        return (shards.size() == 1 ? "shard " : "shards ") + Table.few(shards.stream());
    }

    static int shard(JsonNode entry) {
        return entry.path("shard").asInt();
    }

    private Stream<JsonNode> missing(boolean lost) {
        return entries("missing_fences").filter(entry -> entry.path("lost").asBoolean() == lost);
    }

    private Stream<JsonNode> entries(String list) {
        return cluster.path("nodes")
                .valueStream()
                .flatMap(node -> node.path(list).valueStream());
    }
}
