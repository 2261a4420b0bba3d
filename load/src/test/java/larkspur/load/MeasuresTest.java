package larkspur.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MeasuresTest {
    @Test
    void overheadIsWhatNoForwardCallCovers() {
        Stream<String> ledger = Stream.of(
                call("book", 700, 990),
                call("authorize", 10, 410),
                call("authorize", 400, 420),
                call("reserve", 450, 470),
                call("lookup", 480, 600),
                call("capture", 992, 1_200),
                "{\"operation\": \"reserve\", \"received_at\": \"1970-01-01T00:00:00.430Z\", \"answered_at\": null}");

        assertThat(Overhead.micros(0, 1_000_000, ledger)).isEqualTo((1_000 - 410 - 20 - 290) * 1_000);
    }

    @Test
    void oneBadMinuteShowsThoughTheWholeRunHidesIt() {
        Latencies latencies = new Latencies(0, Duration.ofMinutes(10));
        for (long second = 0; second < 600; second++) {
            latencies.add(second * 1_000_000, second == 200 || second == 201 ? 500_000 : 10_000);
        }

        assertThat(latencies.summary().p99Ms()).isBetween(10.0, 10.1);
        assertThat(latencies.summary().worstMinuteP99Ms()).isBetween(500.0, 505.0);
    }

    private static String call(String operation, long fromMillis, long untilMillis) {
        return "{\"operation\": \"%s\", \"received_at\": \"%s\", \"answered_at\": \"%s\"}"
                .formatted(operation, Instant.ofEpochMilli(fromMillis), Instant.ofEpochMilli(untilMillis));
    }
}
