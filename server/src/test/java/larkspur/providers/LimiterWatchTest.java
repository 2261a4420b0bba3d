package larkspur.providers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimiterWatchTest {
    private static final long MILLI = 1_000_000;
    private static final HttpRequest CALL =
            HttpRequest.post("/v1/authorize", Headers.of("idempotency-key", "k"), new byte[0]);

    private final Random random = new Random(1);
    private long now;
    private long freeAt;
    private String refusal = "";
    private BooleanSupplier passes = this::passesLimiter;

    private final HttpClient watch = new LimiterWatch(
            (_, _, then) -> then.accept(
                    passes.getAsBoolean()
                            ? new HttpResponse(200, Headers.NONE, new byte[0])
                            : new HttpResponse(503, Headers.NONE, refusal.getBytes(UTF_8))),
            () -> now);

    @ParameterizedTest
    @ValueSource(ints = {30, 200, 2000})
    void aLimitersRefusalsSoonCountAsThrottling(int perSecond) {
        List<Integer> statuses = statuses(60, perSecond);

        assertThat(Collections.frequency(statuses, 429)).isGreaterThan(10 * Collections.frequency(statuses, 503));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.01, 0.3, 0.5, 0.9, 0.99})
    void randomFailuresNeverCountAsThrottling(double part) {
        passes = () -> true;
        statuses(1, 200);
        passes = () -> random.nextDouble() >= part;

        assertThat(statuses(120, 200)).containsOnly(200, 503);
    }

    @Test
    void aProviderThatFlapsDoesNotCountAsThrottling() {
        passes = () -> now / (500 * MILLI) % 2 == 0;

        assertThat(statuses(60, 200)).containsOnly(200, 503);
    }

    @Test
    void oneBurstThatFailsDoesNotCountAsThrottling() {
        passes = () -> true;
        statuses(9, 10);
        send();
        passes = () -> false;

        assertThat(statuses(1, 1000)).containsOnly(503);
    }

    @Test
    void aRefusalThatNamesItsKeyDoesNotCountAsThrottling() {
        refusal = "{\"not_executed\":\"k\"}";

        assertThat(statuses(10, 200)).containsOnly(200, 503);
    }

    @Test
    void anOutageBehindALimiterIsSoonAFailureAgain() {
        statuses(5, 200);
        passes = () -> false;
        statuses(4, 200);

        assertThat(statuses(5, 200)).containsOnly(503);
    }

    @Test
    void aLimiterThatHasGoneIsForgotten() {
        statuses(5, 200);
        passes = random::nextBoolean;
        statuses(10, 200);

        assertThat(statuses(5, 200)).containsOnly(200, 503);
    }

    private boolean passesLimiter() {
        boolean free = now >= freeAt;
        freeAt = free ? now + 20 * MILLI : freeAt;
        return free;
    }

    /** Of calls that come at random. */
    private List<Integer> statuses(int seconds, int perSecond) {
        List<Integer> statuses = new ArrayList<>();
        for (long end = now + seconds * 1000L * MILLI; now < end; ) {
            statuses.add(send());
            now += (long) (random.nextExponential() * 1000 * MILLI / perSecond);
        }
        return statuses;
    }

    private int send() {
        int[] status = {0};
        watch.send(CALL, Duration.ofSeconds(1), result -> status[0] = ((HttpResponse) result).status());
        return status[0];
    }
}
