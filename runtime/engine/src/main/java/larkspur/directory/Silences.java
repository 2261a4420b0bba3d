package larkspur.directory;

import java.time.Duration;
import java.util.Map;
import larkspur.platform.Loop;

/** What the directory's last leader said of absent nodes, so that an election does not put their repair off. */
final class Silences {
    /** After this another leader may have heard from them. */
    private static final Duration SHELF_LIFE = Duration.ofSeconds(15);

    private final Loop loop;
    private Map<Integer, Long> millisByNode = Map.of();
    private long heardNanos;

    Silences(Loop loop) {
        this.loop = loop;
    }

    void hear(Map<Integer, Long> silentMillis) {
        millisByNode = silentMillis;
        heardNanos = loop.nanoTime();
    }

    /** By node. The time without a leader does not count, since nobody listened. */
    Map<Integer, Long> millis() {
        return loop.nanoTime() - heardNanos < SHELF_LIFE.toNanos() ? millisByNode : Map.of();
    }
}
