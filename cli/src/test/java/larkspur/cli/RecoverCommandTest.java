package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The command against a node of one shard, which gives a script's reports in turn and then repeats the last. */
class RecoverCommandTest {
    private static final String SILENT = "{'shards': [], 'unanswered_shards': [0]}";
    private static final String CLOSED = report("closed", 1, 0);
    private static final String CHECKING = report("checking", 1, 0);

    /** It serves as the preview and as the job. */
    private static final String PARKED =
            "{'causes': [{'reason': 'restored'}], 'matched': 7, 'preview': 'p', 'id': 'replay-1', 'state': 'finished', 'done': 7, 'refused': 0}";

    private final List<String> starts = new CopyOnWriteArrayList<>();

    @Test
    void anEarlierRecoverysFindingsAreNotReportedAgain() throws IOException {
        Run run = recover(List.of(report("open", 1, 0), CHECKING, report("open", 1, 0)), "--json");

        assertThat(run.succeeded().json().path("recovered_shards")).isEmpty();
        assertThat(run.json().path("lost").asInt()).isZero();
    }

    @Test
    void aShardThatMissedTheStartOrWasRestartedIsStartedAgain() throws IOException {
        Run run = recover(
                List.of(SILENT, SILENT, CLOSED, CHECKING, CLOSED, CHECKING, report("open", 2, 0)),
                "--take-over",
                "--json");

        assertThat(run.succeeded().json().path("lost").asInt()).isEqualTo(5);
        assertThat(starts)
                .filteredOn(body -> body.contains("take_over"))
                .hasSize(3)
                .allMatch(body -> body.contains("\"take_over\":true"));
    }

    @Test
    void aShardThatNeedsAnOptionFailsTheCommandAndNamesIt() throws IOException {
        Run run = recover(List.of(CLOSED, CHECKING, report("needs_take_over", 1, 0)));

        run.failedWith("shard 0", "the cause", "add --take-over");
        assertThat(starts).hasSize(1);
    }

    @Test
    void anOrderThatIsDecidedAtItsNextLookUpFailsNothing() throws IOException {
        recover(List.of(CLOSED, CHECKING, report("open", 2, 1), report("open", 2, 0)))
                .succeeded();
    }

    @Test
    void ordersThatAreLeftUndecidedFailTheCommand() throws IOException {
        Run run = recover(List.of(CLOSED, CHECKING, report("open", 2, 3)));

        assertThat(run.exitCode()).isOne();
        assertThat(run.err()).contains("orders (3) answer 503", "the cause");
        assertThat(run.out()).contains("Recovered and opened 1");
    }

    @Test
    void withoutATerminalParkedOrdersAreCountedAndLeft() throws IOException {
        Run run = recover(List.of(CLOSED, CHECKING, report("open", 2, 0))).succeeded();

        assertThat(run.err()).contains("has parked: 7");
        assertThat(run.out()).contains("--replay: 7");
        assertThat(starts).noneMatch(body -> body.contains("preview"));
    }

    @Test
    void theReplayTakesOnlyTheOrdersThatWereCounted() throws IOException {
        Run run = recover(List.of(CLOSED, CHECKING, report("open", 2, 0)), "--replay", "--json");

        assertThat(run.succeeded().json().path("replayed").asInt()).isEqualTo(7);
        assertThat(starts).last().isEqualTo("{\"reason\":\"restored\",\"preview\":\"p\"}");
    }

    private static String report(String phase, int timeline, int undecided) {
        return "{'shards': [{'shard': 0, 'phase': '%s', 'reason': 'the cause', 'timeline': %d, 'undecided': %d, 'findings': {'lost': 5}}], 'unanswered_shards': []}"
                .formatted(phase, timeline, undecided);
    }

    private Run recover(List<String> script, String... options) throws IOException {
        Deque<String> reports = new ArrayDeque<>(script);
        UnaryOperator<String> answers = path -> switch (path) {
            case "/v1/cluster" -> "{'nodes': []}";
            case "/v1/recovery" -> reports.size() > 1 ? reports.remove() : reports.element();
            default -> PARKED;
        };
        return new ScriptedNode(answers, starts).run(Map.of(), Stream.concat(Stream.of("recover"), Stream.of(options)));
    }
}
