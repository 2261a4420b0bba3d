package larkspur.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import larkspur.platform.Loop;
import larkspur.platform.Network;

/**
 * Gives the requests that peers forward, and their replies, only a slice of each turn of the loop. Callers decide how many there are, and
 * heartbeats share their connections. So the links are read to their ends at once, and what does not fit into the slice waits here, in order.
 */
final class ForwardedQueue {
    /** More than a tick's requests take, unless a crowd has come. */
    private static final Duration SLICE = Duration.ofMillis(10);

    /** Beyond this the links are read only as fast as their messages are handled, and the senders hold the rest. */
    private static final int MOST_BYTES = 16 << 20;

    private static final int OVERHEAD_BYTES = 80;

    private record Waiting(int node, Incarnation sender, Frame frame, long sinceNanos) {
        int bytes() {
            return frame.payload().length + OVERHEAD_BYTES;
        }
    }

    private final Loop loop;
    private final BiConsumer<Integer, Frame> receiver;
    private final Queue<Waiting> queue = new ArrayDeque<>();
    private long bytes;
    private boolean inSlice;
    private long sliceEndNanos;

    ForwardedQueue(Loop loop, BiConsumer<Integer, Frame> receiver) {
        this.loop = loop;
        this.receiver = receiver;
    }

    /** Whether frames of this type give way to all others, on both ends of a link. */
    static boolean takes(int type) {
        return type == Network.Topic.SAGA.number;
    }

    void add(int node, Incarnation sender, Frame frame) {
        Waiting next = new Waiting(node, sender, frame, loop.recentNanos());
        queue.add(next);
        bytes += next.bytes();
        handle();
    }

    /** Nothing that an earlier process sent may be read after what its successor sends. */
    void forgetOthersThan(int node, Incarnation sender) {
        queue.removeIf(each -> each.node == node && !each.sender.equals(sender));
        bytes = queue.stream().mapToLong(Waiting::bytes).sum();
    }

    long waitNanos() {
        return queue.isEmpty() ? 0 : loop.recentNanos() - queue.element().sinceNanos;
    }

    private void handle() {
        if (!inSlice) {
            inSlice = true;
            sliceEndNanos = loop.nanoTime() + SLICE.toNanos();
            loop.execute(this::endSlice);
        }
        while (!queue.isEmpty() && (bytes > MOST_BYTES || loop.nanoTime() - sliceEndNanos < 0)) {
            Waiting next = queue.remove();
            bytes -= next.bytes();
            receiver.accept(next.node, next.frame);
        }
    }

    private void endSlice() {
        inSlice = false;
        if (!queue.isEmpty()) {
            handle();
        }
    }
}
