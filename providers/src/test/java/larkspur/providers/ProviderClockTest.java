package larkspur.providers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import larkspur.testkit.Simulation;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProviderClockTest {
    private static final String DATE = "Tue, 12 Jan 2027 09:30:00 GMT";
    private static final Instant DATED = Instant.parse("2027-01-12T09:30:00Z");

    private final Simulation simulation = new Simulation(1);
    private Instant own = DATED.plusMillis(400);
    private final ProviderClock clock = new ProviderClock(simulation.loop(), () -> own);

    @Test
    void aClockThatAgreesIsUsedAsItIs() {
        answer(DATE);

        assertThat(clock.instant()).isEqualTo(own);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3600, -2, 3, 3600})
    void anyOtherGivesWayToTheDateAndTheTimeSince(int errorSeconds) {
        answer(DATE);
        simulation.runFor(Duration.ofMinutes(5));
        own = own.plusSeconds(300 + errorSeconds);

        assertThat(clock.instant()).isEqualTo(DATED.plusSeconds(300));
    }

    @Test
    void itFollowsAProviderWhoseClockIsSet() {
        answer(DATE);
        answer(DATE.replace("09:", "08:"));

        assertThat(clock.instant()).isEqualTo(DATED.minusSeconds(3600));
    }

    @Test
    void aDateThatCannotBeReadSaysNothing() {
        answer("yesterday");

        assertThat(clock.instant()).isEqualTo(own);
    }

    @ParameterizedTest
    @ValueSource(strings = {"08:", "10:"})
    void anErrorOrACachedAnswerDoesNotSetIt(String hour) {
        answer(DATE);
        answer(503, Headers.of("date", DATE.replace("09:", hour)));
        answer(200, Headers.of("date", DATE.replace("09:", hour)).with("age", "5"));

        assertThat(clock.instant()).isEqualTo(own);
    }

    @Test
    void untilTheProviderHasAnsweredAnErrorCanOnlyMakeItLater() {
        answer(503, Headers.of("date", DATE.replace("09:", "08:")));
        assertThat(clock.instant()).isEqualTo(own);

        answer(503, Headers.of("date", DATE.replace("09:", "10:")));
        assertThat(clock.instant()).isEqualTo(DATED.plusSeconds(3600));
    }

    @ParameterizedTest
    @ValueSource(strings = {"08:", "10:"})
    void oneRegionsWrongClockDoesNotOutvoteAnotherAndTheNodes(String hour) {
        hearRegions(DATE, DATE.replace("09:", hour));

        assertThat(clock.instant()).isEqualTo(own);
    }

    /** There is one time for all regions, so the holds of one of these two are judged an hour off. */
    @Test
    @ExpectedToFail(
            value = "The holds of a region whose clock differs from the others' are judged by the wrong one",
            withExceptions = AssertionError.class)
    void theTimeIsNotBehindAnyRegions() {
        hearRegions(DATE, DATE.replace("09:", "10:"));

        assertThat(clock.instant()).isAfterOrEqualTo(DATED.plusSeconds(3600));
    }

    private void hearRegions(String... dates) {
        List<HttpClient> regions = Stream.of(dates)
                .<HttpClient>map(date ->
                        (_, _, then) -> then.accept(new HttpResponse(200, Headers.of("date", date), new byte[0])))
                .toList();
        clock.watch(regions)
                .forEach(region -> region.send(HttpRequest.get("/", Headers.NONE), Duration.ofSeconds(1), _ -> {}));
    }

    private void answer(String date) {
        answer(200, Headers.of("date", date));
    }

    private void answer(int status, Headers headers) {
        HttpClient provider = (_, _, then) -> then.accept(new HttpResponse(status, headers, new byte[0]));
        // It answers only this one call, and not the clock's own probes.
        HttpRequest call = HttpRequest.get("/", Headers.NONE);
        HttpClient once = (request, timeout, then) -> {
            if (request.path().equals(call.path())) {
                provider.send(request, timeout, then);
            }
        };
        clock.watch(List.of(once)).getFirst().send(call, Duration.ofSeconds(1), _ -> {});
    }
}
