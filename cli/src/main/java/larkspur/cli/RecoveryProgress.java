package larkspur.cli;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One answer of {@code /v1/recovery}. */
record RecoveryProgress(JsonNode json) {
    private static final Set<String> OPEN = Set.of("open", "upgrading");
    private static final String NEEDS = "needs_";

    List<JsonNode> shards() {
        return json.path("shards").valueStream().toList();
    }

    Set<Integer> answered() {
        return shards().stream().map(FenceStatus::shard).collect(toSet());
    }

    static boolean isOpen(JsonNode shard) {
        return OPEN.contains(phase(shard));
    }

    /** One that is checking may be open or closed. */
    static boolean isClosed(JsonNode shard) {
        return !isOpen(shard) && !phase(shard).equals("checking");
    }

    boolean isDone() {
        return allAnswered() && unfinished().findAny().isEmpty();
    }

    /** Whether each shard is open, or waits for an option. */
    boolean hasEnded() {
        return allAnswered() && unfinished().allMatch(shard -> phase(shard).startsWith(NEEDS));
    }

    boolean isOnlyChecking() {
        return allAnswered() && shards().stream().noneMatch(RecoveryProgress::isClosed);
    }

    boolean hasUndecidedOrders() {
        return openWithUndecidedOrders().findAny().isPresent();
    }

    boolean hasIdleClosedShards() {
        return unfinished().anyMatch(shard -> phase(shard).equals("closed"));
    }

    /**
     * One line, which changes with every step that a shard takes.
     *
     * @param recovered the shards that have opened in this run
     */
    String summary(List<JsonNode> recovered) {
        Stream<String> phases = FenceStatus.shardsBy("phase", shards().stream()).entrySet().stream()
                .map(entry -> entry.getValue().size() + " " + entry.getKey().replace('_', ' '));
        String silent =
                allAnswered() ? "" : ", " + json.path("unanswered_shards").size() + " silent";
        String wait = unfinished()
                .filter(shard -> shard.hasNonNull("reason"))
                .map(shard -> ". Waiting: " + Table.text(shard.path("reason")))
                .findFirst()
                .orElse("");
        // Until it lists, a shard still shows the findings of its last recovery.
        List<JsonNode> counted = Stream.concat(
                        recovered.stream(),
                        unfinished()
                                .filter(shard -> Set.of("listing", "deciding").contains(phase(shard))))
                .toList();
        return "Shards: %s%s. Calls found: %,d. Orders decided: %,d, and %,d to go%s"
                .formatted(
                        phases.collect(joining(", ")),
                        silent,
                        sum(counted.stream(), "/findings/calls"),
                        sum(counted.stream(), "/findings/orders"),
                        sum(shards().stream(), "/undecided"),
                        wait);
    }

    /** The first thing that is still in the way, and what to do about it. */
    Optional<String> whatIsLeft() {
        if (!allAnswered()) {
            return Optional.of("these shards don't answer: %s. Start their nodes, and run this again"
                    .formatted(Table.few(json.path("unanswered_shards").valueStream())));
        }
        return isDone() ? undecidedOrders() : Optional.of(unopenedShards());
    }

    /** The open shards that an earlier release would keep closed, in a sentence. */
    Optional<String> reservations() {
        List<JsonNode> reserved = shards().stream()
                .filter(shard -> phase(shard).equals("open")
                        && shard.path("undecided").asLong() == 0
                        && shard.hasNonNull("reason"))
                .toList();
        return reserved.stream()
                .findFirst()
                .map(first -> "An earlier release can't run %s yet: %s. Run this again to see whether that has ended."
                        .formatted(
                                FenceStatus.named(reserved.stream()
                                        .map(FenceStatus::shard)
                                        .collect(toSet())),
                                Table.text(first.path("reason"))));
    }

    /** A shard opens even if a provider's answers about some orders can't be used. */
    private Optional<String> undecidedOrders() {
        List<JsonNode> waiting = openWithUndecidedOrders().toList();
        return waiting.stream()
                .findFirst()
                .map(first ->
                        "every shard is open, but some orders (%,d) answer 503 until a provider's look-up for them can be used: %s. The nodes keep asking"
                                .formatted(sum(waiting.stream(), "/undecided"), Table.text(first.path("reason"))));
    }

    private String unopenedShards() {
        JsonNode first = unfinished().findFirst().orElseThrow();
        String advice = switch (phase(first)) {
            case "needs_take_over" -> "Stop that cluster and run this again, or add --take-over to shut it out";
            case "needs_forget_lost_orders" ->
                "Use a later backup, or add --forget-lost-orders to give those orders up";
            case "needs_all_regions_listed" ->
                "Check that they list every region that the cluster has had since, and add --all-regions-listed";
            case "needs_accept_loss" -> "Restore every founder from a later copy of the store, or add --accept-loss";
            case "needs_settings" ->
                "Give each its latest value with `larkspur settings NAME=VALUE`, and run this again";
            case "needs_known_adapter" ->
                "List one of them again. If all are lost for good, give one successor its predecessor's id, as docs/regions.md says";
            case "needs_later_release" -> "Start the nodes on a release that speaks that version, and run this again";
            case "needs_whole_restore" -> "Stop the nodes, and do so";
            default -> "The nodes keep trying, and this command follows them again";
        };
        Set<Integer> alike = unfinished()
                .filter(shard -> phase(shard).equals(phase(first)))
                .map(FenceStatus::shard)
                .collect(toSet());
        return "not recovered, in %s: %s. %s"
                .formatted(
                        FenceStatus.named(alike),
                        first.hasNonNull("reason") ? Table.text(first.path("reason")) : "still " + phase(first),
                        advice);
    }

    static long sum(Stream<JsonNode> shards, String pointer) {
        return shards.mapToLong(shard -> shard.at(pointer).asLong(0)).sum();
    }

    private Stream<JsonNode> openWithUndecidedOrders() {
        return shards().stream()
                .filter(shard ->
                        phase(shard).equals("open") && shard.path("undecided").asLong() > 0);
    }

    private Stream<JsonNode> unfinished() {
        return shards().stream().filter(shard -> !isOpen(shard));
    }

    private boolean allAnswered() {
        return json.path("unanswered_shards").isEmpty();
    }

    private static String phase(JsonNode shard) {
        return shard.path("phase").asString();
    }
}
