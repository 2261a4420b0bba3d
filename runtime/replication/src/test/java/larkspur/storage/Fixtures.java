package larkspur.storage;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;

/** Short ways to write keys, effects and workers in tests. */
final class Fixtures {
    /** Does its work, and what follows it, at once. */
    static final Worker IMMEDIATE = new Worker(
            new Loop() {
                @Override
                public LoadMonitor load() {
                    throw new UnsupportedOperationException();
                }

                @Override
                public long nanoTime() {
                    throw new UnsupportedOperationException();
                }

                @Override
                public void execute(Runnable task) {
                    task.run();
                }

                @Override
                public Timer schedule(Duration delay, Runnable task) {
                    throw new UnsupportedOperationException();
                }
            },
            Runnable::run);

    static final Executor MERGES = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("merges").daemon().factory());

    private Fixtures() {}

    static ByteString text(String text) {
        return ByteString.copyFromUtf8(text);
    }

    static Key key(String text) {
        return Key.of(text(text));
    }

    static List<String> scan(Draft draft, String from, String to, int limit) {
        List<String> found = new ArrayList<>();
        draft.scan(
                key(from),
                key(to),
                (key, value) -> found.add(key.toStringUtf8() + "=" + value.toStringUtf8()) && found.size() < limit);
        return found;
    }

    static void write(Draft draft, Effect.Kind kind, String key, String value) {
        draft.write(kind, text(key), text(value));
    }

    static Effect effect(Effect.Kind kind, String key, String value) {
        return new Effect(kind, key(key), text(value));
    }
}
