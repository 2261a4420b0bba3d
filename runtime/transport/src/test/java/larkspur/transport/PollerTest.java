package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.platform.Ticker;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;

/** Ticks are 12 ms apart on a made-up clock, and each buffer takes 2 ms. */
class PollerTest {
    private final Simulation simulation = new Simulation(1);
    private final WorkingLoop loop = new WorkingLoop();
    private final Ticker ticker = new Ticker(loop, () -> Duration.ofMillis(12));
    private final Poller poller = new Poller(loop, ticker);
    private final List<String> events = new ArrayList<>();
    private final Map<String, Long> behindNanos = new HashMap<>();
    private final Ticker.Job sealing = ticker.job(Ticker.Phase.SEAL, () -> events.add("seal"));

    @Test
    void aTickSealsAfterHalfAPeriodAndTheRestOfABacklogIsReadAfterIt() {
        poll(Poller.Kind.REQUESTS, 5);
        run(1);
        assertThat(events).containsExactly("read", "read", "read", "seal", "read", "read");
    }

    @Test
    void aSocketWithALongBacklogTakesTurnsWithTheOthers() {
        poll(Poller.Kind.REQUESTS, 40);
        poll(Poller.Kind.REQUESTS, 1, "other");
        run(1);
        assertThat(events).startsWith("read", "other");
    }

    @Test
    void aCrowdsSocketsNeitherHoldUpAnotherNorMakeItSeemLate() {
        IntStream.range(0, 50).forEach(_ -> poll(Poller.Kind.REQUESTS, 100, "crowd"));
        loop.timePasses = true;
        run(400);
        events.clear();

        poll(Poller.Kind.REQUESTS, 3, "other");
        run(20);

        assertThat(events).filteredOn("other"::equals).hasSize(3);
        assertThat(behindNanos.get("other")).isLessThan(50_000_000);
        assertThat(behindNanos.get("crowd")).isGreaterThan(300_000_000);
    }

    @Test
    void answersAreReadBetweenTicks() {
        poll(Poller.Kind.ANSWERS, 1);
        run(5);
        assertThat(events).isEmpty();
        run(2);
        assertThat(events).containsExactly("read");
    }

    @Test
    void besideManyRequestsAnswersAreReadInEveryPeriod() {
        poller.add(new Endless(
                Poller.Kind.REQUESTS,
                () -> loop.workedNanos += Duration.ofMillis(4).toNanos()));
        poller.add(new Endless(Poller.Kind.ANSWERS, () -> events.add("answers")));
        poller.add(new Endless(Poller.Kind.REQUESTS, sealing::request));
        run(120);
        assertThat(Collections.frequency(events, "answers"))
                .isGreaterThan(Collections.frequency(events, "seal") - 2)
                .isGreaterThan(5);
    }

    @Test
    void aSocketThatBringsNothingIsGivenBack() {
        poll(Poller.Kind.REQUESTS, 1);
        run(100);
        assertThat(events).containsExactly("read", "seal", "given back");
    }

    private void run(int millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    private void poll(Poller.Kind kind, int buffers) {
        poll(kind, buffers, "read");
    }

    private void poll(Poller.Kind kind, int buffers, String event) {
        poller.add(new Poller.Socket() {
            private int left = buffers;

            @Override
            public Poller.Kind kind() {
                return kind;
            }

            @Override
            public Poller.Read read() {
                if (left == 0) {
                    return Poller.Read.NOTHING;
                }
                events.add(event);
                behindNanos.put(event, loop.load().behindNanos(loop.nanoTime()));
                loop.workedNanos += Duration.ofMillis(2).toNanos();
                sealing.request();
                return --left == 0 ? Poller.Read.ALL : Poller.Read.PART;
            }

            @Override
            public boolean isInCrowd() {
                return event.equals("crowd");
            }

            @Override
            public void stopPolling() {
                events.add("given back");
            }
        });
    }

    private record Endless(Poller.Kind kind, Runnable onRead) implements Poller.Socket {
        @Override
        public Poller.Read read() {
            onRead.run();
            return Poller.Read.ALL;
        }

        @Override
        public void stopPolling() {}
    }

    /** Simulated time stands still in a task, so the time of the work is added to the clock. */
    private final class WorkingLoop implements Loop {
        long workedNanos;

        /** Each task then takes simulated time too, so that ticks come between them. */
        boolean timePasses;

        @Override
        public long nanoTime() {
            return simulation.loop().nanoTime() + workedNanos;
        }

        @Override
        public LoadMonitor load() {
            return simulation.loop().load();
        }

        @Override
        public void execute(Runnable task) {
            simulation.loop().schedule(Duration.ofMillis(timePasses ? 2 : 0), task);
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return simulation.loop().schedule(delay, task);
        }
    }
}
