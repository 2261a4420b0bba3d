package larkspur.transport;

import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Takes callers' handshakes in turns by address, since no key can be seen before one has ended. For any thread.
 *
 * <p>A proxy opens a connection for each request that finds none free, and gives it up with the request. Taken oldest first, a
 * backlog would spend all its time on connections that close before their next step. So a handshake that has begun goes first, and
 * then the newest. See journal/ordinary-storefronts.md.
 */
final class Handshakes {
    /** Several seconds' work. Beyond it, an address is turned away if it has more than a few waiting. */
    private static final int MOST_WAITING = 4096;

    private static final int A_FEW = 16;

    private final Executor thread;
    private final SequencedMap<InetAddress, Steps> waiting = new LinkedHashMap<>();
    private int count;

    Handshakes(Executor thread) {
        this.thread = thread;
    }

    Connection from(InetAddress address) {
        return new Connection(address);
    }

    private synchronized void add(Connection connection, Runnable step) {
        Steps own = waiting.computeIfAbsent(connection.address, _ -> new Steps());
        if (!connection.begun && count >= MOST_WAITING && own.first.size() >= A_FEW) {
            throw new RejectedExecutionException("too many handshakes are waiting");
        }
        own.of(connection).put(connection, step);
        count++;
    }

    private synchronized Runnable take() {
        if (waiting.isEmpty()) {
            return () -> {};
        }
        Steps own = waiting.firstEntry().getValue();
        var next = own.later.isEmpty() ? own.first.lastEntry() : own.later.firstEntry();
        Connection connection = next.getKey();
        waiting.putLast(connection.address, own);
        remove(connection);
        connection.begun = true;
        return next.getValue();
    }

    private synchronized void remove(Connection connection) {
        Steps own = waiting.get(connection.address);
        if (own != null && own.of(connection).remove(connection) != null) {
            count--;
            if (own.first.isEmpty() && own.later.isEmpty()) {
                waiting.remove(connection.address);
            }
        }
    }

    /** Runs the steps of one connection's handshake, of which one waits at a time. */
    final class Connection implements Executor {
        private final InetAddress address;
        private boolean begun;

        private Connection(InetAddress address) {
            this.address = address;
        }

        @Override
        public void execute(Runnable step) {
            add(this, step);
            thread.execute(() -> take().run());
        }

        /** Drops its step, if one is waiting. */
        void closed() {
            remove(this);
        }
    }

    /** What waits for one address, oldest first. */
    private static final class Steps {
        final SequencedMap<Connection, Runnable> first = new LinkedHashMap<>();
        final SequencedMap<Connection, Runnable> later = new LinkedHashMap<>();

        SequencedMap<Connection, Runnable> of(Connection connection) {
            return connection.begun ? later : first;
        }
    }
}
