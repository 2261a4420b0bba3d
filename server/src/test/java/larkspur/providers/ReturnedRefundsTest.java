package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import larkspur.events.v1.Refund;
import larkspur.intake.v1.Reply;
import larkspur.platform.PeriodicJobs;
import larkspur.testkit.Simulation;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReturnedRefundsTest {
    private static final Duration ROUND = Duration.ofMinutes(1);
    private static final Reply FAILED = Reply.newBuilder()
            .setRefund(Refund.newBuilder().setStatus(Refund.Status.FAILED))
            .build();

    private final Simulation simulation = new Simulation(1);
    private final List<String> listed = new ArrayList<>(
            IntStream.range(0, 1000).mapToObj(each -> "old" + each).toList());
    private final List<String> told = new ArrayList<>();

    @BeforeEach
    void readTheListOnce() {
        new ReturnedRefunds(
                        simulation.loop(),
                        new PeriodicJobs(simulation.loop()),
                        (request, _, then) -> then.accept(
                                page(Integer.parseInt(request.query().replace("cursor=", "0")))),
                        () -> true,
                        (news, replied) -> {
                            told.add(news.getId());
                            replied.accept(Optional.of(FAILED));
                        })
                .awaitRound();
        simulation.runFor(ROUND.plusSeconds(30));
        assertThat(told).isEqualTo(listed);
        told.clear();
    }

    @Test
    void oldRefundsAreToldAgainAFewInEachRound() {
        for (int round = 0; round < 75; round++) {
            int before = told.size();
            simulation.runFor(ROUND);
            assertThat(told.size() - before).isLessThanOrEqualTo(100);
        }

        assertThat(told).isEqualTo(listed);
    }

    @Test
    void aNewRefundDoesNotWaitForTheOldOnes() {
        simulation.runFor(ROUND.multipliedBy(62));
        told.clear();
        listed.add("new");
        simulation.runFor(ROUND);

        assertThat(told).first().isEqualTo("new");
    }

    @Test
    void aListThatARestoreHasShortenedIsFollowedAgainAfterItsReview() {
        listed.subList(10, listed.size()).clear();
        simulation.runFor(ROUND.multipliedBy(62));
        listed.add("new");
        simulation.runFor(ROUND);

        assertThat(told).last().isEqualTo("new");
    }

    private HttpResponse page(int from) {
        List<String> refunds = listed.stream()
                .skip(from)
                .limit(50)
                .map("{'order':'ord','customer':'ada','refund':'%s'}"::formatted)
                .toList();
        String json = "{'refunds':%s,'cursor':'%d'}".formatted(refunds, from + refunds.size());
        return HttpResponse.of(200, "application/json", json.replace('\'', '"').getBytes(UTF_8));
    }
}
