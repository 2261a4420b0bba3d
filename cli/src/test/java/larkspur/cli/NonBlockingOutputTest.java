package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class NonBlockingOutputTest {
    @Test
    void aStalledReaderGetsTheFirstLinesInOrderAndACountOfTheRest() {
        var notices = new ListAppender<ILoggingEvent>();
        notices.list = new CopyOnWriteArrayList<>();
        notices.start();
        ((Logger) LoggerFactory.getLogger(Logging.class)).addAppender(notices);
        var reading = new CompletableFuture<Boolean>();
        var read = new ByteArrayOutputStream() {
            @Override
            public void flush() {
                var _ = reading.join();
            }
        };
        PrintStream output = NonBlockingOutput.around(new PrintStream(read, false, UTF_8));
        int kept = 1 + NonBlockingOutput.MOST_WAITING;

        IntStream.range(0, kept + 7).forEach(output::println);
        reading.complete(true);

        await().atMost(Run.PATIENCE).until(() -> !notices.list.isEmpty());
        assertThat(notices.list.getFirst().getFormattedMessage()).startsWith("Dropped 7 lines");
        assertThat(read.toString(UTF_8).lines().map(Integer::valueOf).toList())
                .isEqualTo(IntStream.range(0, kept).boxed().toList());
    }
}
