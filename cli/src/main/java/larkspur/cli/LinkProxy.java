package larkspur.cli;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import larkspur.transport.Greeting;

/**
 * Carries the nodes' traffic to each other, so that it can be cut without root. A node binds its peer port on
 * {@link ClusterPlan#HOST}, and is known to the others by the same port on {@link #HOST}. A cut holds bytes back, as a dead
 * cable does, and tells neither side.
 */
final class LinkProxy implements AutoCloseable {
    static final String HOST = "127.0.0.2";
    private static final int BUFFER_BYTES = 64 << 10;

    /** Chooses among the directed links between nodes. */
    interface Links {
        boolean include(int from, int to);
    }

    private final Set<ServerSocket> listeners = new CopyOnWriteArraySet<>();
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
    private Links cut = (_, _) -> false;

    void connect(int node, int peerPort) throws IOException {
        var listener = new ServerSocket();
        listeners.add(listener);
        try {
            listener.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), peerPort));
        } catch (IOException e) {
            throw new Failure(
                    "can't listen on %s:%d (%s). On macOS, first run `sudo ifconfig lo0 alias %s`"
                            .formatted(HOST, peerPort, Larkspur.describe(e), HOST),
                    e);
        }
        inBackground(() -> {
            while (true) {
                var connection = new Connection(listener.accept(), node);
                inBackground(() -> connection.carry(peerPort));
            }
        });
    }

    synchronized void cut(Links links) {
        cut = links;
    }

    /** What was held back now arrives late, unless its connections are reset first. */
    synchronized void mend(boolean reset) throws IOException {
        for (Connection each : connections) {
            if (reset && (cut.include(each.dialler, each.dialled) || cut.include(each.dialled, each.dialler))) {
                each.close();
            }
        }
        cut = (_, _) -> false;
        notifyAll();
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        cut((_, _) -> true);
        mend(true);
    }

    private synchronized void awaitWhole(int from, int to) throws InterruptedException {
        while (cut.include(from, to)) {
            wait();
        }
    }

    /** Not on virtual threads: on JDK 25.0.3 those failed in {@link #awaitWhole} with IncompatibleClassChangeError. */
    private static void inBackground(Work work) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                work.run();
            } catch (IOException | InterruptedException _) {
                // A socket was closed, which is how all of this work ends.
            }
        });
    }

    private final class Connection implements AutoCloseable {
        private final Socket near;
        private final Socket far = new Socket();
        private final int dialled;
        private int dialler;

        Connection(Socket near, int dialled) {
            this.near = near;
            this.dialled = dialled;
        }

        void carry(int peerPort) throws IOException, InterruptedException {
            try (this) {
                byte[] greeting = readGreeting();
                connections.add(this);
                awaitWhole(dialler, dialled);
                far.connect(new InetSocketAddress(InetAddress.ofLiteral(ClusterPlan.HOST), peerPort));
                near.setTcpNoDelay(true);
                far.setTcpNoDelay(true);
                far.getOutputStream().write(greeting);
                inBackground(() -> pump(far, dialled, near, dialler));
                pump(near, dialler, far, dialled);
            }
        }

        private byte[] readGreeting() throws IOException {
            var read = new ByteArrayOutputStream();
            OptionalInt sender = OptionalInt.empty();
            while (sender.isEmpty()) {
                int next = near.getInputStream().read();
                if (next < 0) {
                    throw new IOException("closed before its greeting");
                }
                read.write(next);
                sender = Greeting.sender(read.toByteArray());
            }
            dialler = sender.getAsInt();
            return read.toByteArray();
        }

        /** The news that a side has closed is held back like any other. */
        private void pump(Socket source, int from, Socket sink, int to) throws IOException, InterruptedException {
            byte[] buffer = new byte[BUFFER_BYTES];
            try (this) {
                int length;
                do {
                    length = readOrEnd(source, buffer);
                    awaitWhole(from, to);
                    sink.getOutputStream().write(buffer, 0, Math.max(0, length));
                } while (length >= 0);
            }
        }

        private static int readOrEnd(Socket source, byte[] buffer) {
            try {
                return source.getInputStream().read(buffer);
            } catch (IOException _) {
                return -1;
            }
        }

        @Override
        public void close() throws IOException {
            connections.remove(this);
            try (near) {
                far.close();
            }
        }
    }
}
