package larkspur.api;

import static larkspur.api.Rig.assertProblem;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.api.v1.NodeReport;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.DeadLetter;
import larkspur.intake.v1.DeadLetterPage;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Reply;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The operator's views of 1,000 nodes and 4,000 shards, each of which takes 10 ms to answer. */
class LargeFleetTest {
    private static final int NODES = 1000;
    private static final int SHARDS = 4000;

    private final Rig rig = new Rig();

    @BeforeEach
    void grow() {
        rig.cluster.states.addAll(Collections.nCopies(NODES - 3, Topology.State.ACTIVE));
        rig.cluster.shardCount = SHARDS;
        rig.cluster.latency = Duration.ofMillis(10);
    }

    @AfterEach
    void onlyAFewWereAskedAtOnce() {
        assertThat(rig.cluster.mostInFlight).isBetween(2, Round.AT_ONCE);
    }

    @Test
    void theStatusComesInPagesAlsoWithAThirdOfTheFleetSilent() {
        IntStream.range(0, SHARDS).filter(shard -> shard % 3 == 1).forEach(rig.cluster.down::add);
        IntStream.range(0, NODES)
                .filter(node -> node % 3 != 1)
                .forEach(node -> rig.cluster.reports.put(node, NodeReport.getDefaultInstance()));
        rig.cluster.reply(
                (_, _) -> Reply.newBuilder().setBacklog(Backlog.newBuilder().setMoving(1)));

        JsonNode page = json(rig.get("/v1/cluster"));

        assertThat(rig.took).isLessThan(Duration.ofSeconds(4));
        assertThat(page.at("/backlog/at_least/moving").asInt()).isEqualTo(SHARDS - rig.cluster.down.size());
        assertThat(page.at("/backlog/unanswered_shards")).hasSameSizeAs(rig.cluster.down);
        List<JsonNode> nodes = new ArrayList<>(page.get("nodes").values());
        while (page.hasNonNull("next_cursor")) {
            page = json(rig.get("/v1/cluster?cursor=" + page.get("next_cursor").asString()));
            nodes.addAll(page.get("nodes").values());
        }
        assertThat(nodes.stream().map(node -> node.get("id").asInt())).isEqualTo(ClusterEndpoints.upTo(NODES));
        assertThat(nodes)
                .allMatch(node -> node.get("up").asBoolean() == (node.get("id").asInt() % 3 != 1));
        assertThat(rig.cluster.asked).hasSize(SHARDS);
        assertProblem(rig.get("/v1/cluster?cursor=" + NODES), 400, "invalid_request");
    }

    @Test
    void aFewDeadLettersAreFoundWithoutWalkingTheShardsInTurn() {
        List<Integer> parked = List.of(70, 71, 2500, SHARDS - 1);
        rig.cluster.reply((shard, _) -> {
            DeadLetterPage.Builder page = DeadLetterPage.newBuilder();
            if (parked.contains(shard)) {
                page.addDeadLetters(DeadLetter.newBuilder()
                        .setService("stock")
                        .setReason(Reason.PROCESSING_ERROR)
                        .setParkedAt(FakeCluster.NOW_MILLIS)
                        .setOrder(OrderName.newBuilder().setCustomer("alice").setId("o" + shard)));
            }
            return Reply.newBuilder().setDeadLetters(page);
        });

        JsonNode page = json(rig.get("/v1/dead-letters"));

        assertThat(rig.took).isLessThan(Duration.ofSeconds(1));
        assertThat(page.get("dead_letters")
                        .valueStream()
                        .map(letter -> letter.get("order").asString()))
                .containsExactly("o70", "o71", "o2500", "o3999");
        assertThat(page.get("next_cursor").isNull()).isTrue();
    }

    @Test
    void aBulkReplayReachesEveryShardAndNamesOnlyAFewThatItMissed() {
        rig.cluster.reply((_, request) -> {
            Reply.Builder reply = Reply.newBuilder();
            reply.getJobsBuilder()
                    .addJobs(Job.newBuilder()
                            .setSpec(request.getStartJob())
                            .setStartedAt(FakeCluster.NOW_MILLIS)
                            .setMatched(2));
            return reply;
        });

        assertThat(json(rig.post("/v1/replays", Rig.OPERATOR, "{}"))
                        .get("matched")
                        .asInt())
                .isEqualTo(2 * SHARDS);
        // One round counts the letters, and one starts the job.
        assertThat(rig.cluster.asked).hasSize(2 * SHARDS);
        assertThat(rig.took.dividedBy(2)).isLessThan(Duration.ofSeconds(1));

        rig.cluster.down.addAll(ClusterEndpoints.upTo(500));
        HttpResponse partial = rig.post("/v1/replays", Rig.OPERATOR, "{}");
        assertProblem(partial, 503, "unavailable");
        assertThat(partial.text()).contains("and 480 more did not answer");
    }
}
