package larkspur.api;

import static larkspur.api.Rig.ORDER;
import static larkspur.api.Rig.ORDERS;
import static larkspur.api.Rig.PLACING;
import static larkspur.api.Rig.assertInvalid;
import static larkspur.api.Rig.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import org.junit.jupiter.api.Test;

/** The token that a node lends to a caller who sends none. */
class FencingTokensTest {
    private static final long CURRENT = 7;

    private final Rig rig = new Rig();

    @Test
    void aTryWhoseKeyWasRefusedWhileItWaitedGetsNoToken() {
        rig.cluster.latency = Duration.ofMillis(600);
        lastRefused(Duration.ofMillis(500));

        assertProblem(rig.post(ORDERS, PLACING, ORDER), 503, "unavailable");
        assertThat(tokensSent()).containsExactly(0L);
    }

    @Test
    void aTryThatCameAfterTheRefusalGetsOneHoweverLongItWaited() {
        rig.cluster.latency = Duration.ofSeconds(2);
        lastRefused(Duration.ofSeconds(3));

        assertThat(rig.post(ORDERS, PLACING, ORDER).status()).isEqualTo(202);
        assertThat(tokensSent()).containsExactly(0L, CURRENT);
    }

    @Test
    void aRetryGetsOneThoughTheLeaderDoesNotKnowWhenTheRefusalWas() {
        lastRefused(Duration.ZERO);

        assertProblem(rig.post(ORDERS, PLACING, ORDER), 503, "unavailable");
        assertThat(rig.post(ORDERS, PLACING, ORDER).status()).isEqualTo(202);
    }

    @Test
    void aClusterCanRequireTheCallersOwn() {
        rig.api.requireFencingTokens(true);

        assertInvalid(rig.post(ORDERS, PLACING, ORDER), "Fencing-Token", "is missing");
        assertThat(rig.post(ORDERS, PLACING.with("fencing-token", "0"), ORDER).status())
                .isEqualTo(202);
        assertThat(tokensSent()).containsExactly(0L);
    }

    private void lastRefused(Duration ago) {
        rig.cluster.reply((_, request) -> request.getPlace().getFencingToken() == CURRENT
                ? Reply.newBuilder().setOrder(FakeCluster.order(request.getPlace()))
                : Reply.newBuilder()
                        .setRefusal(Refusal.STALE_TOKEN)
                        .setFencingToken(CURRENT)
                        .setUnrefusedMillis(ago.toMillis()));
    }

    private List<Long> tokensSent() {
        return rig.cluster.asked.stream()
                .map(asked -> asked.request().getPlace().getFencingToken())
                .toList();
    }
}
