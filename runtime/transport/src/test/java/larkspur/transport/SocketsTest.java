package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SocketsTest {
    private static final int WAITING = 100;

    @Test
    void oneTurnOfABusyLoopTakesManyWaitingConnections() throws IOException {
        try (NettyLoop loop = new NettyLoop("listener")) {
            List<Channel> accepted = new ArrayList<>();
            CompletableFuture<Integer> afterOneTurn = new CompletableFuture<>();
            Channel listener =
                    Sockets.listen(loop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
                        accepted.add(channel);
                        loop.execute(() -> afterOneTurn.complete(accepted.size()));
                    });

            // On the loop, so that all are waiting before it looks.
            List<Socket> callers = loop.call(() ->
                    Stream.generate(() -> connectTo(listener)).limit(WAITING).toList());

            assertThat(afterOneTurn.join()).isGreaterThan(WAITING / 2);
            for (Socket caller : callers) {
                caller.close();
            }
        }
    }

    private static Socket connectTo(Channel listener) {
        InetSocketAddress address = (InetSocketAddress) listener.localAddress();
        try {
            return new Socket(address.getAddress(), address.getPort());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
