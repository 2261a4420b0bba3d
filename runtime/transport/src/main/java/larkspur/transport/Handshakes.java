package larkspur.transport;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Takes callers' handshakes in turns by address, since no key can be seen before one has ended. For any thread. */
final class Handshakes {
    /** Several seconds' work. Beyond it, an address is turned away if it has more than a few waiting. */
    private static final int MOST_WAITING = 4096;

    private static final int A_FEW = 16;

    private final Executor thread;
    private final SequencedMap<InetAddress, Queue<Runnable>> waiting = new LinkedHashMap<>();
    private int count;

    Handshakes(Executor thread) {
        this.thread = thread;
    }

    Executor from(InetAddress address) {
        return step -> {
            add(address, step);
            thread.execute(() -> take().run());
        };
    }

    private synchronized void add(InetAddress address, Runnable step) {
        Queue<Runnable> own = waiting.computeIfAbsent(address, _ -> new ArrayDeque<>());
        if (count >= MOST_WAITING && own.size() >= A_FEW) {
            throw new RejectedExecutionException("too many handshakes are waiting");
        }
        own.add(step);
        count++;
    }

    private synchronized Runnable take() {
        Map.Entry<InetAddress, Queue<Runnable>> next = waiting.pollFirstEntry();
        Runnable step = next.getValue().remove();
        if (!next.getValue().isEmpty()) {
            waiting.put(next.getKey(), next.getValue());
        }
        count--;
        return step;
    }
}
