package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import larkspur.intake.v1.Causes;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Previewed;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import org.junit.jupiter.api.Test;

/** A job takes only the dead letters that its operator has seen. */
class BulkJobsTest {
    private final RulesBench bench = new RulesBench(1, 100);
    private final Request.Builder start =
            Request.newBuilder().setStartJob(StartJob.newBuilder().setId("j").setVerb(Verb.CANCEL));

    @Test
    void leavesWhatIsParkedAfterItsPreviewEvenIfTheClockGoesBack() {
        List<Order> seen = park("seen", 3);
        start.setPreviewed(preview());
        bench.wallMillis -= 60_000;
        List<Order> later = park("later", 20);

        bench.ask(start);

        assertThat(finish()).extracting(Job::getMatched, Job::getDone).containsExactly(3L, 3L);
        assertThat(seen).map(this::status).containsOnly(Status.CANCELLED);
        assertThat(later).map(this::status).containsOnly(Status.STUCK);
    }

    @Test
    void leavesAnOrderThatWasReplayedAfterItsPreviewAndParkedAgain() {
        List<Order> orders = park("seen", 2);
        start.setPreviewed(preview());
        bench.ask(Request.newBuilder().setReplay(RulesBench.nameOf(orders.getFirst())));
        bench.payment.abandon(false);

        bench.ask(start);

        assertThat(finish().getDone()).isOne();
        assertThat(orders).map(this::status).containsExactly(Status.STUCK, Status.CANCELLED);
    }

    @Test
    void withoutAPreviewLeavesWhatIsParkedAfterItsStart() {
        park("before", 2);
        bench.ask(start);
        List<Order> later = park("later", 2);

        assertThat(finish()).extracting(Job::getMatched, Job::getDone).containsExactly(2L, 2L);
        assertThat(later).map(this::status).containsOnly(Status.STUCK);
    }

    @Test
    void aShardThatStartsLateTellsWhenTheJobBegan() {
        long began = bench.wallMillis;
        bench.wallMillis += 60_000;
        park("later", 1);

        bench.ask(start.setJobStartedAt(began));

        assertThat(finish()).extracting(Job::getStartedAt, Job::getDone).containsExactly(began, 0L);
    }

    @Test
    void dismissesNoLetterThatItDidNotMatch() {
        bench.place("key");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("undeliverable");
        bench.stock.refuse("refused");
        bench.payment.answer("already_captured");
        start.getStartJobBuilder().setVerb(Verb.DISMISS).getFilterBuilder().setService("stock");

        bench.ask(start);

        assertThat(finish()).extracting(Job::getDone, Job::getRefused).containsExactly(0L, 1L);
        assertThat(bench.ask(Request.newBuilder().setReadBacklog(true))
                        .getBacklog()
                        .getDeadLetters())
                .isEqualTo(2);

        start.getStartJobBuilder().setId("both").clearFilter();
        bench.ask(start);
        assertThat(finish().getDone()).isEqualTo(2);
    }

    private List<Order> park(String keyPrefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    Order order = bench.place(keyPrefix + index);
                    bench.payment.abandon(false);
                    return order;
                })
                .toList();
    }

    private Previewed preview() {
        Causes causes = bench.ask(Request.newBuilder().setCountDeadLetters(DeadLetterFilter.getDefaultInstance()))
                .getCauses();
        return Previewed.newBuilder()
                .setMatched(causes.getCauses(0).getCount())
                .setLastNumber(causes.getLastNumber())
                .build();
    }

    private Job finish() {
        for (int step = 0; step < 10; step++) {
            bench.upkeep();
            bench.takeNotes();
        }
        Job job = bench.ask(start).getJobs().getJobs(0);
        assertThat(job.getState()).isEqualTo(Job.State.FINISHED);
        return job;
    }

    private Status status(Order order) {
        return bench.read(order).getStatus();
    }
}
