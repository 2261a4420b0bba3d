package larkspur.client;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import larkspur.transport.NettyLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's thread, with its connections and open calls. An error on that thread ends the session, and not the caller's JVM. */
final class Session {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);

    /** A request leaves at once unless another just has. Then it waits for company, which saves the node packets. */
    private static final Duration WRITE_GAP = Duration.ofMillis(1);

    final NettyLoop loop;
    final Router router;

    private final Set<Answer> awaited = ConcurrentHashMap.newKeySet();
    private volatile @Nullable String endedBecause;

    Session(Function<NettyLoop, Router> connect) {
        loop = new NettyLoop("larkspur-client", WRITE_GAP, this::fail);
        try {
            router = connect.apply(loop);
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
    }

    boolean hasEnded() {
        return endedBecause != null;
    }

    /** Runs the task on the loop, and returns once the answer that it is given has its last try. */
    Answer await(Consumer<Answer> send) {
        return await(ChronoUnit.FOREVER.getDuration(), send);
    }

    /** Likewise, but it gives the answer up after this long. */
    Answer await(Duration atMost, Consumer<Answer> send) {
        Answer answer = new Answer();
        awaited.add(answer);
        String cause = endedBecause;
        if (cause == null) {
            loop.execute(() -> send.accept(answer));
        } else {
            answer.giveUp(cause);
        }
        answer.await(atMost);
        awaited.remove(answer);
        return answer;
    }

    /** Closing the loop closes its connections. */
    void end(String cause) {
        endedBecause = cause;
        awaited.forEach(answer -> answer.giveUp(cause));
        loop.close();
    }

    private void fail(Throwable bug) {
        if (!hasEnded()) {
            end("the client met an internal error: " + bug);
            LOG.error("Dropped the client's connections after an internal error", bug);
        }
    }
}
