package larkspur.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollingHintTest {
    private final Rig rig = new Rig();

    @ParameterizedTest
    @CsvSource({"/o1, false,", "/o1, true, 2", "?limit=5, false,", "?limit=5, true, 2"})
    void aReadIsAnsweredAndOnlyABusyNodeAsksForAPause(String target, boolean busy, String pause) {
        var _ = rig.simulation.loop().load();
        rig.simulation.setSaturated(busy);
        rig.simulation.runFor(Duration.ofSeconds(3));

        HttpResponse response = rig.get(Rig.ORDERS + target);

        assertThat(response.status()).isEqualTo(200);
        assertThat(response.headers().get("retry-after")).isEqualTo(pause);
    }
}
