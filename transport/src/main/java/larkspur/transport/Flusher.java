package larkspur.transport;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import larkspur.platform.Loop;
import larkspur.platform.Ticker;

/** Flushes each HTTP connection that has been written to once a tick, so that its messages share a packet. */
final class Flusher {
    private final Loop loop;
    private final Ticker.Job job;
    private final long gapNanos;
    private final Set<Channel> written = new LinkedHashSet<>();
    private long lastFlushNanos;

    Flusher(Loop loop, Ticker ticker, Duration gap) {
        this.loop = loop;
        this.job = ticker.job(Ticker.Phase.FLUSH, this::flush);
        this.gapNanos = gap.toNanos();
        this.lastFlushNanos = loop.nanoTime() - gapNanos;
    }

    void flushSoon(Channel channel) {
        if (written.add(channel) && written.size() == 1) {
            long wait = lastFlushNanos + gapNanos - loop.nanoTime();
            if (wait > 0) {
                loop.schedule(Duration.ofNanos(wait), job::request);
            } else {
                job.request();
            }
        }
    }

    private void flush() {
        lastFlushNanos = loop.nanoTime();
        // A flush can lead to more writes, which belong to the next tick.
        Channel[] channels = written.toArray(Channel[]::new);
        written.clear();
        for (Channel channel : channels) {
            channel.flush();
        }
    }
}
