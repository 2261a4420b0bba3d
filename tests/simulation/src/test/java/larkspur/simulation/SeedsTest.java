package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The production code under a fixed set of seeds. {@code tests/simulation/run} tries more. */
class SeedsTest {
    private static final int SEEDS = 60;

    @Test
    void everyPromiseHoldsAndTheSeedsReachEveryFaultAndEnding() {
        List<Run> runs = LongStream.range(0, SEEDS)
                .parallel()
                .mapToObj(seed -> Run.of(seed))
                .toList();
        runs.forEach(SeedsTest::assertPassed);

        List<String> reached = runs.stream()
                .flatMap(run -> run.story().counts().entrySet().stream())
                .filter(count -> count.getValue() > 0)
                .map(Map.Entry::getKey)
                .distinct()
                .toList();
        assertThat(reached).filteredOn(what -> what.startsWith("fault ")).hasSameSizeAs(Fault.OF_ANY_SEED);
        assertThat(reached)
                .contains(
                        "orders confirmed",
                        "orders rejected",
                        "orders cancelled",
                        "orders that no 202 named",
                        "sightings of stuck orders",
                        "archive files written",
                        "archive writes lost",
                        "archive files deleted",
                        "orders erased",
                        "shipments",
                        "calls looked_up",
                        "calls throttled",
                        "refusals by a proxy that had passed the call on",
                        "placing answered 503 backlog_full",
                        "restores that were announced",
                        "rollbacks that were not announced",
                        "twins of the cluster",
                        "shards recovered",
                        "runs with short holds",
                        "runs with short holds and stepped clocks",
                        "replays while payment was down",
                        "power cuts with orders stuck",
                        "runs that ended with a replay");
    }

    /** What a seed means shifts as the code changes, so each bug that one found also has a scripted test. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                25, 47, 64, 1305, 1309, 2195, 328, 421, 625, 954, 1216, 1623, 2010, 5680, 6932, 13663, 14373, 15238,
                15619, 17915, 18490, 130396, 11193, 11575, 14129, 23284, 803815, 918093, 700128, 1016082, 1018245,
                1019455, 1023691, 1027548, 1048704, 1048805, 1060297, 1097230, 1098162, 2019951, 2065128, 2067131, 1203,
                3747, 36208, 45740, 61381, 63356, 9013, 82128, 32324, 84312, 46286, 77741, 98758, 62210, 25422, 11303,
                4276, 32141, 1000386, 2150804, 8126010, 9301547
            })
    void aSeedThatOnceFailedPasses(long seed) {
        assertPassed(Run.of(seed));
    }

    /** See {@link Extra#RETURNS} and {@link Extra#LOSS_AT_A_STEP}. */
    @ParameterizedTest
    @ValueSource(
            longs = {4096000000028L, 8192000000000L, 8192000000001L, 8192000000002L, 8192000000003L, 8192000000011L})
    void aSeedWithALossInAChangeOfMembersPasses(long seed) {
        assertPassed(Run.of(seed));
    }

    /** Another JVM has other identity hashes, and another order in its immutable sets and maps. */
    @Test
    void seedsGoExactlyTheSameWayInAnotherJvm() throws IOException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Sweep.class.getName(),
                        "0",
                        "4",
                        "--threads=1")
                .redirectErrorStream(true)
                .start();
        List<Long> fingerprints = LongStream.range(0, 4)
                .mapToObj(seed -> Run.of(seed).fingerprint())
                .toList();

        assertThat(fingerprints).doesNotHaveDuplicates();
        assertThat(new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("fingerprint %016x".formatted(fingerprints.stream().reduce(0L, Long::sum)));
    }

    static void assertPassed(Run run) {
        assertThat(run.passed()).withFailMessage(run::report).isTrue();
    }
}
