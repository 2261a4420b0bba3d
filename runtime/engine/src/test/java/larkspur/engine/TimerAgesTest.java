package larkspur.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import larkspur.spi.Transaction;
import org.junit.jupiter.api.Test;

class TimerAgesTest {
    @Test
    void aTimeoutThatKeepsThrowingAgesThoughItIsPutOffEachTime() {
        TimerAges ages = new TimerAges(0);
        for (long millis = 5_000; millis <= 95_000; millis += 10_000) {
            ages.threw(millis);
        }

        assertThat(ages.look(at(100_000)).orElseThrow().ageMillis()).isEqualTo(95_000);
        assertThat(ages.look(at(130_000))).isEmpty();
    }

    private static Transaction at(long elapsedMillis) {
        return (Transaction) Proxy.newProxyInstance(
                Transaction.class.getClassLoader(), new Class<?>[] {Transaction.class}, (_, _, _) -> elapsedMillis);
    }
}
