package larkspur.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import larkspur.api.v1.LatencySeries;
import larkspur.platform.Loop;
import tools.jackson.core.JsonGenerator;

/** Joins the nodes' histories of the last hour's latencies, and gives the slowest of each kind. */
public record LatencyEndpoint(Loop loop, Cluster cluster) {
    public static final Duration STEP = Duration.ofSeconds(30);
    public static final int STEPS = 120;

    private static final int MOST_OF_A_KIND = 24;

    /** Places for the slowest of the last five minutes, which an earlier and worse incident would otherwise hide. */
    private static final int MOST_OF_LATE = 8;

    private static final int LATE_STEPS = 10;

    Runnable read(Call call) {
        return () -> {
            List<Integer> nodes = cluster.topology().nodes().stream()
                    .filter(node -> node.state() != Topology.State.GONE && node.state() != Topology.State.DRAINED)
                    .map(Topology.Node::id)
                    .toList();
            Map<String, Map<String, long[]>> byKind = new TreeMap<>();
            List<Integer> silent = new ArrayList<>();
            Runnable answer = () -> call.ok(json -> write(json, byKind, silent));
            Round.Question question = (place, ended) -> cluster.latencyHistory(nodes.get(place), report -> {
                report.ifPresentOrElse(
                        given -> given.getLatencyHistoryList().forEach(series -> join(series, byKind)),
                        () -> silent.add(nodes.get(place)));
                ended.run();
            });
            if (nodes.isEmpty()) {
                answer.run();
            } else {
                Round.run(loop, nodes.size(), question, () -> {}, answer);
            }
        };
    }

    /** Every node has readings of a provider, and each of a shard's leaders has some of that shard. */
    private static void join(LatencySeries series, Map<String, Map<String, long[]>> byKind) {
        long[] worst = byKind.computeIfAbsent(series.getKind(), _ -> new HashMap<>())
                .computeIfAbsent(series.getOf(), _ -> new long[STEPS]);
        for (int step = 0; step < Math.min(STEPS, series.getReadingsCount()); step++) {
            worst[step] = Math.max(worst[step], series.getReadings(step));
        }
    }

    private static void write(JsonGenerator json, Map<String, Map<String, long[]>> byKind, List<Integer> silent) {
        json.writeNumberProperty("step_s", STEP.toSeconds());
        Json.objects(json, "kinds", List.copyOf(byKind.entrySet()), (out, kind) -> {
            out.writeStringProperty("kind", kind.getKey())
                    .writeNumberProperty("count", kind.getValue().size());
            List<Map.Entry<String, long[]>> slowest = Stream.concat(
                            kind.getValue().entrySet().stream()
                                    .sorted(slowestOfLast(LATE_STEPS))
                                    .limit(MOST_OF_LATE),
                            kind.getValue().entrySet().stream().sorted(slowestOfLast(STEPS)))
                    .distinct()
                    .limit(MOST_OF_A_KIND)
                    .sorted(slowestOfLast(STEPS))
                    .toList();
            Json.objects(out, "slowest", slowest, LatencyEndpoint::writeSeries);
        });
        Json.numbers(json, "unanswered_nodes", silent.stream().sorted().toList());
    }

    private static Comparator<Map.Entry<String, long[]>> slowestOfLast(int steps) {
        return Comparator.comparingLong((Map.Entry<String, long[]> each) -> -LongStream.of(each.getValue())
                        .skip(STEPS - steps)
                        .max()
                        .orElse(0))
                .thenComparing(Map.Entry::getKey);
    }

    private static void writeSeries(JsonGenerator json, Map.Entry<String, long[]> series) {
        json.writeStringProperty("of", series.getKey()).writeArrayPropertyStart("ms");
        for (long reading : series.getValue()) {
            if (reading == 0) {
                json.writeNull();
            } else {
                json.writeNumber((reading - 1) / 1e3);
            }
        }
        json.writeEndArray();
    }
}
