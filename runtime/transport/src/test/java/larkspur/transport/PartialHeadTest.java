package larkspur.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import larkspur.platform.MemoryBudget;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request's head counts in the budget from its first byte. */
class PartialHeadTest {
    @AutoClose
    private final Rig rig = new Rig();

    private final MemoryBudget budget = new MemoryBudget(MemoryBudget.DEFAULT_HEAP_BYTES);
    private final HttpServer server = rig.serve(Rig::echo);

    @BeforeEach
    void count() {
        rig.loop.execute(() -> server.countIn(budget));
    }

    @Test
    void manySmallFieldsCountAsTheObjectsThatTheyAreUntilTheHeadIsWhole() throws IOException {
        try (Socket socket = Rig.connect(server.address().getPort())) {
            socket.getOutputStream().write(("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(2000)).getBytes(US_ASCII));
            await().atMost(Rig.PATIENCE).until(() -> held() > 200_000);

            socket.getOutputStream().write("\r\n".getBytes(US_ASCII));
            await().atMost(Rig.PATIENCE).until(() -> held() == 0);
        }
    }

    @Test
    void aHeadThatAwaitsItsContinuationCountsUntilTheConnectionCloses() throws IOException {
        try (Socket socket = Rig.connect(server.address().getPort())) {
            Frames frames = new Frames(socket);
            frames.writePreface();
            frames.write(Frames.HEADERS, 0, 1, new byte[10_000]);
            frames.flush();
            await().atMost(Rig.PATIENCE).until(() -> held() >= 10_000);
        }
        await().atMost(Rig.PATIENCE).until(() -> held() == 0);
    }

    private long held() {
        return rig.loop.call(budget::heldBytes);
    }
}
