package larkspur.api;

import static larkspur.api.Rig.ORDER;
import static larkspur.api.Rig.ORDERS;
import static larkspur.api.Rig.PLACING;
import static larkspur.api.Rig.assertInvalid;
import static larkspur.api.Rig.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

class FencingTokensTest {
    private final Rig rig = new Rig();

    @Test
    void aCallerThatSendsNoTokenIsToldOneAndTheNodeDoesNotUseItForThem() {
        rig.cluster.reply(
                (_, _) -> Reply.newBuilder().setRefusal(Refusal.STALE_TOKEN).setFencingToken(7));

        HttpResponse answer = rig.post(ORDERS, PLACING, ORDER);

        assertProblem(answer, 409, "stale_token");
        assertThat(answer.headers().get("fencing-token")).isEqualTo("7");
        assertThat(rig.cluster.asked)
                .singleElement()
                .matches(asked -> !asked.request().getPlace().hasFencingToken());
    }

    @Test
    void aClusterCanRequireTheCallersOwn() {
        rig.api.requireFencingTokens(true);

        assertInvalid(rig.post(ORDERS, PLACING, ORDER), "Fencing-Token", "is missing");
        assertThat(rig.post(ORDERS, PLACING.with("fencing-token", "0"), ORDER).status())
                .isEqualTo(202);
        assertThat(tokensSent()).containsExactly(0L);
    }

    private List<Long> tokensSent() {
        return rig.cluster.asked.stream()
                .map(asked -> asked.request().getPlace().getFencingToken())
                .toList();
    }
}
