package larkspur.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** It counts the threads of the whole JVM. */
@Isolated
class RemountWatchTest {
    private static final int LOOKS = 30;

    /** The bucket refuses each look at once, so none of them is still under way. */
    @Test
    void looksAtABucketThatIsAwayLeaveNoThreadsBehind() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(403, -1);
            exchange.close();
        });
        server.start();
        try {
            StoreAddress bucket = new StoreAddress(
                    "s3://bucket/archive",
                    "http://127.0.0.1:" + server.getAddress().getPort(),
                    "us-east-1",
                    "key",
                    "secret");
            Simulation simulation = new Simulation(1);
            RemountWatch watch = new RemountWatch(simulation.loop(), Runnable::run, StoreAddress::open, () -> {});
            long before = Thread.getAllStackTraces().size();

            for (int look = 0; look < LOOKS; look++) {
                simulation.runFor(Duration.ofMinutes(1));
                watch.noteHang(bucket, Duration.ofMinutes(1), () -> true);
            }

            long added = Thread.getAllStackTraces().size() - before;
            assertThat(added).isLessThan(LOOKS / 3);
        } finally {
            server.stop(0);
        }
    }
}
