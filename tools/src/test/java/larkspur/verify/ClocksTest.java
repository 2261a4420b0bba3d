package larkspur.verify;

import static larkspur.load.v1.ClockOffset.Provider.PAYMENT;
import static larkspur.load.v1.ClockOffset.Provider.WAREHOUSE;
import static larkspur.verify.BrokenPromisesTest.second;
import static larkspur.verify.Story.authorized;
import static larkspur.verify.Story.confirmed;
import static larkspur.verify.Story.happy;
import static larkspur.verify.checks.Promise.CONTRACT;
import static larkspur.verify.checks.Promise.P15;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import larkspur.load.history.History;
import larkspur.load.history.HistoryWriter;
import larkspur.load.v1.ClockOffset;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Run;
import larkspur.platform.Buckets;
import larkspur.simulators.v1.Call;
import larkspur.testkit.KnownFailure;
import larkspur.verify.checks.Promise;
import larkspur.verify.gather.Timeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stories are told in true time, and then written down as machines with other clocks would have. */
class ClocksTest {
    private static final long HALF_A_TRIP_MICROS = 200;
    private static final int REGIONS = 64;
    private static final int REGION = Buckets.shardOf(Buckets.of("alice"), REGIONS);
    private static final Set<String> MONEY = Set.of("authorize", "capture");

    @TempDir
    private Path dir;

    private LongUnaryOperator load = time -> time;
    private LongUnaryOperator payment = time -> time;
    private LongUnaryOperator warehouse = time -> time;
    /** How far the simulators' wall clocks have been set. */
    private LongUnaryOperator step = _ -> 0;

    private long firstMeasuredMicros;

    @Test
    void oneMachine() throws IOException {
        assertStrictAndFair();
    }

    @Test
    void aWallClockThatStepsForward() throws IOException {
        step = time -> time < 397_000 ? 0 : 40_000;
        assertThat(recorded(prompt()).findings().broken()).contains(P15);
        assertStrictAndFair();
    }

    @Test
    void aWallClockThatStepsBackBetweenTwoCalls() throws IOException {
        step = time -> time < 250_000 ? 0 : -2_000_000;
        assertThat(recorded(prompt()).findings().broken()).contains(Promise.P19);
        assertStrictAndFair();
    }

    @Test
    void machinesWhoseClocksDifferAndDrift() throws IOException {
        assertThat(REGION).isPositive();
        load = time -> time + 189_000 + time / 20_000;
        payment = time -> time + 120_000 - time / 20_000;
        warehouse = time -> time + 330_000;
        assertThat(recorded(prompt()).findings().broken()).contains(P15);
        assertStrictAndFair();
    }

    @Test
    void aRestartOnAnotherClockExcusesOnlyOrdersWithACallAroundIt() throws IOException {
        payment = time -> time < 50_000 ? time : time + 30_000;
        assertThat(broken(prompt())).isEmpty();
        assertThat(broken(Story.accepted().served(300).read(585, confirmed()).end(confirmed())))
                .containsExactly(P15);
    }

    @Test
    void callsFromBeforeTheFirstMeasurementAreJudgedAsStrictly() throws IOException {
        firstMeasuredMicros = 2_000_000;
        assertStrictAndFair();
        assertThat(broken(happy().without("book").did(405, "book"))).contains(Promise.P19);
    }

    @Test
    @ExpectedToFail(
            value = "Nobody measured the warehouse's earlier run, so it gets the offset of the next",
            withExceptions = KnownFailure.class)
    void aRestartOnAnotherClockBeforeTheFirstMeasurementBlamesNoCall() throws IOException {
        firstMeasuredMicros = 2_000_000;
        warehouse = time -> time < 1_000_000 ? time : time - 150_000;
        List<Promise> broken = broken(happy());
        KnownFailure.of(() -> assertThat(broken).doesNotContain(Promise.P19));
    }

    @Test
    void aNodeWhoseClockStepsBackStillListsNewestFirst() {
        Story story = Story.accepted()
                .served(100)
                .next("k2", "o2")
                .accept(1_000, Story.pending().setId("o2").setAcceptedMicros(1_000))
                .served(1_100)
                .page(2_000, "", "c", second().setAcceptedMicros(1_000))
                .page(2_100, "c", "", confirmed())
                .page(3_000, "", "more", second().setAcceptedMicros(1_000))
                .end(confirmed())
                .end(second().setAcceptedMicros(1_000));
        assertThat(story.findings().broken()).isEmpty();
        story.page(4_000, "", "", confirmed(), second().setAcceptedMicros(1_000));
        assertThat(story.findings().broken()).containsExactly(CONTRACT);
    }

    /** A read takes 10 ms. The capture arrives at 395 and executes at 400, and the reservation at 200. */
    private void assertStrictAndFair() throws IOException {
        assertThat(broken(prompt())).isEmpty();
        assertThat(broken(happy().read(385, confirmed())))
                .as("5 ms ahead of payment")
                .containsExactly(P15);
        assertThat(broken(happy().read(185, authorized().setStep("shipping"))))
                .as("5 ms ahead of the warehouse")
                .containsExactly(P15);
        assertThat(broken(happy().read(400, authorized())))
                .as("uncharged 5 ms after the capture arrived")
                .containsExactly(P15);
    }

    /** Each read is as early or as late as honesty allows. */
    private static Story prompt() {
        return happy().read(90, authorized())
                .read(190, authorized().setVersion(3).setStep("shipping"))
                .read(395, authorized().setVersion(3).setStep("shipping"))
                .read(390, confirmed());
    }

    private List<Promise> broken(Story story) throws IOException {
        Path folder;
        try (HistoryWriter history = new HistoryWriter(dir, Run.getDefaultInstance())) {
            folder = history.folder();
            IntStream.range(0, 5)
                    .mapToLong(turn -> firstMeasuredMicros + turn * 200_000L)
                    .forEach(time -> {
                        history.add(measured(PAYMENT, 0, time, time));
                        history.add(measured(PAYMENT, REGION, time, payment.applyAsLong(time)));
                        history.add(measured(WAREHOUSE, REGION, time, warehouse.applyAsLong(time)));
                    });
        }
        recorded(story);
        Timeline timeline = new Timeline(List.of(History.open(folder)), REGIONS, REGIONS);
        return story.judge(timeline.evidence("alice", story.history, story.audit, story.calls))
                .conclude()
                .broken();
    }

    /** The way there is slower than the way back, so the truth is not in the middle. */
    private ClockOffset measured(ClockOffset.Provider provider, int region, long time, long theirs) {
        long own = load.applyAsLong(time);
        return ClockOffset.newBuilder()
                .setProvider(provider)
                .setRegion(region)
                .setAtMicros(own)
                .setLeastMicros(theirs - own - HALF_A_TRIP_MICROS / 2)
                .setMostMicros(theirs - own + HALF_A_TRIP_MICROS * 3 / 2)
                .build();
    }

    private Story recorded(Story story) {
        story.history.replaceAll(this::recorded);
        story.calls.replaceAll(this::recorded);
        return story;
    }

    private Exchange recorded(Exchange exchange) {
        return exchange.toBuilder()
                .setRun(1)
                .setSentMicros(load.applyAsLong(exchange.getSentMicros()))
                .setAnsweredMicros(load.applyAsLong(exchange.getAnsweredMicros()))
                .build();
    }

    private Call recorded(Call call) {
        LongUnaryOperator steady = MONEY.contains(call.getOperation()) ? payment : warehouse;
        long received = call.getReceivedMicros();
        long executed = call.getExecutedMicros();
        return call.toBuilder()
                .setReceivedMicros(steady.applyAsLong(received) + step.applyAsLong(received))
                .setReceivedStepMicros(step.applyAsLong(received))
                .setExecutedMicros(steady.applyAsLong(executed) + step.applyAsLong(executed))
                .setExecutedStepMicros(step.applyAsLong(executed))
                .build();
    }
}
