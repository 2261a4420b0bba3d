package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RecentLatencyTest {
    private static final long SECOND = Duration.ofSeconds(1).toNanos();
    private static final long MILLI = Duration.ofMillis(1).toNanos();

    @Test
    void percentilesAreOfAllNodesRequestsTogether() {
        RecentLatency busy = new RecentLatency(5);
        RecentLatency slow = new RecentLatency(5);
        for (int i = 0; i < 98; i++) {
            busy.record(SECOND - 10 * MILLI, SECOND);
        }
        slow.record(SECOND - 400 * MILLI, SECOND);
        slow.record(SECOND - 400 * MILLI, SECOND);

        JsonNode all = summary(busy.encode(SECOND), slow.encode(SECOND), ByteString.EMPTY);

        assertThat(all.required("count").asInt()).isEqualTo(100);
        assertThat(all.required("p50_ms").asDouble()).isBetween(10.0, 10.7);
        assertThat(all.required("p99_ms").asDouble()).isBetween(400.0, 428.0);
    }

    @Test
    void aRequestIsForgottenAfterFiveSeconds() {
        RecentLatency latency = new RecentLatency(5);
        latency.record(0, 100 * SECOND);

        assertThat(summary(latency.encode(104 * SECOND)).required("count").asInt())
                .isOne();
        assertThat(summary(latency.encode(105 * SECOND)).required("p99_ms").isNull())
                .isTrue();
        latency.record(105 * SECOND - MILLI, 105 * SECOND);
        assertThat(summary(latency.encode(105 * SECOND)).required("p99_ms").asDouble())
                .isLessThan(1.1);
    }

    private static JsonNode summary(ByteString... nodes) {
        return Rig.json(new String(Json.object(json -> RecentLatency.write(json, Stream.of(nodes))), UTF_8));
    }
}
