package larkspur.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.api.Round;
import larkspur.api.v1.NodeReport;
import larkspur.directory.ClusterMap;
import larkspur.directory.ClusterVersion;
import larkspur.directory.Directory;
import larkspur.engine.fence.CallerNames;
import larkspur.engine.fence.VersionMark;
import larkspur.engine.fence.Witness;
import larkspur.platform.Loop;

/**
 * Leaves every family's {@link VersionMark} at every adapter, as the last step before the cluster version is raised.
 *
 * @param regions of both providers
 */
record VersionMarking(Loop loop, Directory directory, Reports reports, List<Witness> regions) {
    /** For each request. */
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Calls back with why the version must not be raised, if it must not. Marks are for good, so it leaves none for a raise that the nodes aren't ready for. */
    void mark(int version, Consumer<Optional<String>> then) {
        ClusterMap map = directory.clusterMap();
        Map<Integer, NodeReport> answers = new HashMap<>();
        Round.Question question = (index, ended) -> {
            int node = map.seats().get(index).getNode();
            reports.ask(node, report -> {
                report.ifPresent(given -> answers.put(node, given));
                ended.run();
            });
        };
        Round.run(
                loop,
                map.seats().size(),
                question,
                () -> {},
                () -> ClusterVersion.objectionTo(
                                ClusterVersion.settingOf(version),
                                map,
                                node -> Optional.ofNullable(answers.get(node)).map(NodeReport::getRelease))
                        .ifPresentOrElse(
                                objection -> then.accept(Optional.of(objection)),
                                () -> install(marksOf(answers, map.shardMap().founded(), version), then)));
    }

    /** The lineage is that of the shards' callers, since a restore by release 0.5.0 leaves it nowhere else. */
    private static List<VersionMark> marksOf(Map<Integer, NodeReport> answers, int foundedShards, int version) {
        return answers.values().stream()
                .flatMap(report -> report.getRegionProofsList().stream())
                .map(proof -> CallerNames.lineageIn(proof.getCaller()))
                .distinct()
                .flatMap(lineage -> IntStream.range(0, foundedShards)
                        .mapToObj(shard -> new VersionMark(CallerNames.familyPrefix(lineage, shard), version)))
                .toList();
    }

    private void install(List<VersionMark> marks, Consumer<Optional<String>> then) {
        if (marks.isEmpty()) {
            then.accept(Optional.of(ClusterVersion.NAME + " can't be raised while no shard has a leader"));
            return;
        }
        List<String> failures = new ArrayList<>();
        Round.Question question = (index, ended) -> regions.get(index % regions.size())
                .install(marks.get(index / regions.size()), answer -> {
                    switch (answer) {
                        case Witness.Installed _ -> {}
                        case Witness.Refused _ -> failures.add("it has answered 412");
                        case Witness.Failed(String error) -> failures.add(error);
                    }
                    ended.run();
                });
        Round.run(
                loop,
                marks.size() * regions.size(),
                question,
                () -> {},
                () -> then.accept(
                        failures.stream()
                                .findFirst()
                                .map(
                                        failure -> ClusterVersion.NAME + " is refused: an adapter has not recorded it: "
                                                + failure
                                                + ". Another may have, and an earlier release can then no longer run `recover`, so repeat the raise")));
    }
}
