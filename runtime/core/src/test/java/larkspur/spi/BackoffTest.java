package larkspur.spi;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
    @Test
    void waitsDoubleToAMinute() {
        Backoff backoff = new Backoff(1000);
        List<Long> waits = new ArrayList<>();
        long failing = 0;
        for (int attempt = 1; attempt <= 9; attempt++) {
            long next = backoff.nextAttemptAt(failing);
            assertThat(backoff.attemptAt(failing)).isEqualTo(attempt);
            assertThat(backoff.attemptAt(next - 1)).isEqualTo(attempt);
            waits.add((next - failing) / 1000);
            failing = next;
        }
        assertThat(waits).containsExactly(1L, 2L, 4L, 8L, 16L, 32L, 60L, 60L, 60L);
    }

    @Test
    void subjectsAreSpreadOverTheJitter() {
        List<Long> firstWaits = IntStream.range(0, 5000)
                .mapToObj(i -> Backoff.of(Bytes.of(i)).firstWaitMillis())
                .distinct()
                .toList();
        assertThat(firstWaits).hasSizeGreaterThan(380).allMatch(wait -> wait >= 600 && wait <= 1000);
    }

    @Test
    void theJitterOfAStoredOrderNeverChanges() {
        // CRC-32 of these nine digits is the standard check value, 0xCBF43926.
        assertThat(Backoff.of(ByteString.copyFromUtf8("123456789")).firstWaitMillis())
                .isEqualTo(600 + 0xCBF43926L % 401);
    }
}
