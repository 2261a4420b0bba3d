package larkspur.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import larkspur.load.history.Micros;
import org.junit.jupiter.api.Test;

class MeasuresTest {
    @Test
    void providersHoldAnOrderOnlyDuringItsAnsweredForwardCalls() {
        Stream<String> ledger = Stream.of(
                call("book", 700, 990),
                call("authorize", 10, 410),
                call("authorize", 400, 420),
                call("reserve", 450, 470),
                call("lookup", 480, 600),
                call("capture", 992, 1_200),
                "{\"operation\": \"reserve\", \"received_at\": \"1970-01-01T00:00:00.430Z\", \"answered_at\": null}");

        assertThat(Overhead.heldMicros(0, 1_000_000, ledger)).isEqualTo((410 + 20 + 290) * 1_000);
    }

    @Test
    void aBadMinuteShowsThoughTheWholeRunAndTheClocksMinutesHideIt() {
        WorstMinute minute = new WorstMinute(Tally.Kind.ACCEPT, 0, 600);
        Tally whole = new Tally();
        for (int second = 0; second < 604; second++) {
            Tally tally = new Tally();
            for (int request = 0; request < 100; request++) {
                tally.took(Tally.Kind.ACCEPT, (second == 239 || second == 240) && request < 50 ? 500_000 : 10_000);
            }
            Tally stored = Tally.of(tally.stored());
            minute.add(stored);
            whole.add(stored);
        }

        Summary.Latency latency = minute.summary(whole);
        assertThat(latency.count()).isEqualTo(60_400);
        assertThat(latency.p99Ms()).isBetween(10.0, 10.1);
        assertThat(latency.worstMinuteP99Ms()).isBetween(500.0, 505.0);
        assertThat(latency.worstMinuteFromS()).isEqualTo(181);
    }

    @Test
    void readsTimesAsTheJdkDoes() {
        for (String time :
                List.of("2028-02-29T23:59:58.007Z", "2027-01-05T09:30:00.000250Z", "2027-01-05T10:30:00+01:00")) {
            assertThat(Micros.parse(time)).isEqualTo(Micros.of(Instant.parse(time)));
        }
        assertThatThrownBy(() -> Micros.parse("2027-02-29T00:00:00.000Z")).isInstanceOf(DateTimeException.class);
    }

    private static String call(String operation, long fromMillis, long untilMillis) {
        return "{\"operation\": \"%s\", \"received_at\": \"%s\", \"answered_at\": \"%s\"}"
                .formatted(operation, Instant.ofEpochMilli(fromMillis), Instant.ofEpochMilli(untilMillis));
    }
}
