package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HandshakesTest {
    private static final InetAddress FLOODER = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress OTHER = InetAddress.ofLiteral("192.0.2.2");

    private final List<Runnable> thread = new ArrayList<>();
    private final Handshakes handshakes = new Handshakes(thread::add);
    private final List<String> done = new ArrayList<>();

    @Test
    void aFloodNeitherDelaysNorShutsOutAnotherAddress() {
        flood(4096);
        assertThatThrownBy(() -> flood(1)).isInstanceOf(RejectedExecutionException.class);

        assertThat(handshakesBeforeOneFrom(OTHER)).isEqualTo(1);
        assertThat(done).hasSize(4097);
    }

    @Test
    @ExpectedToFail(value = "a key is seen only after the handshake", withExceptions = KnownFailure.class)
    void aFloodDoesNotShutOutACallerAtTheSameAddress() {
        handshakes.from(FLOODER).execute(() -> done.add("storefront"));
        flood(1000);

        thread.forEach(Runnable::run);

        var before = done.indexOf("storefront");
        KnownFailure.of(() -> assertThat(before).isLessThan(100));
    }

    @Test
    void aHandshakeEndsInTwoStepsThoughABacklogWaitsAndGrows() {
        flood(1000);
        Handshakes.Connection connection = handshakes.from(FLOODER);
        connection.execute(() -> done.add("hello"));
        thread.removeFirst().run();
        connection.execute(() -> done.add("finished"));
        flood(1000);

        thread.removeFirst().run();

        assertThat(done).containsExactly("hello", "finished");
    }

    @Test
    void connectionsThatHaveClosedTakeNeitherTimeNorRoom() {
        for (int count = 0; count < 5000; count++) {
            Handshakes.Connection connection = handshakes.from(FLOODER);
            connection.execute(() -> done.add("given up"));
            connection.closed();
        }
        flood(1);

        thread.forEach(Runnable::run);

        assertThat(done).containsExactly("flood");
    }

    private void flood(int connections) {
        for (int count = 0; count < connections; count++) {
            handshakes.from(FLOODER).execute(() -> done.add("flood"));
        }
    }

    private int handshakesBeforeOneFrom(InetAddress address) {
        handshakes.from(address).execute(() -> done.add("storefront"));
        thread.forEach(Runnable::run);
        return done.indexOf("storefront");
    }
}
