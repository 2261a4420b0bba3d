package larkspur.load;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.load.Workload.Simulator;
import larkspur.load.history.History;
import larkspur.load.history.HistoryWriter;
import larkspur.load.v1.Event;
import larkspur.transport.Headers;

/** The course of a run: prepare, offer while playing the timeline, clear the faults, see orders settle, and sum up. */
record Sale(
        Target target,
        Workload workload,
        Schedule schedule,
        long seed,
        Client control,
        List<Client> clients,
        Routes routes,
        RunClock clock,
        HistoryWriter history,
        Stop stop) {
    /** Time to set up the meters and start the loops, so that the first orders aren't late. */
    private static final long LEAD_MICROS = 200_000;

    private static final long SECOND_MICROS = 1_000_000;

    private interface Act {
        void run() throws IOException;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    Summary run(Duration settleTimeout, Consumer<Progress> listener) throws IOException {
        Visits visits = new Visits(workload, seed);
        Controls controls = new Controls(control, routes, target, workload, clock, history);
        try {
            controls.prepare(visits, schedule);
        } catch (LoadException e) {
            // Nothing was offered, so the checker must not take this for a load that was killed.
            controls.note(Event.Kind.FINISHED, "");
            throw e;
        }
        Rehearsal.run(clients, visits, schedule.orders());
        connect();

        long start = clock.micros() + LEAD_MICROS;
        Meter meter = new Meter(start, workload.duration());
        Headers bearer = Requests.bearer(target.storefrontKey());
        List<Caller> callers = clients.stream()
                .map(client -> new Caller(client, routes, bearer, clock, history, meter, stop))
                .toList();
        AtomicBoolean settling = new AtomicBoolean();
        Settlement.Result settlement;
        try (Series series = new Series(history.folder());
                ScheduledExecutorService seconds = Executors.newSingleThreadScheduledExecutor()) {
            Act eachSecond = () -> {
                Progress progress = meter.progress(clock.micros(), settling.get());
                series.add(progress);
                history.flush();
                listener.accept(progress);
            };
            seconds.scheduleAtFixedRate(
                    () -> attempt(eachSecond),
                    start + SECOND_MICROS - clock.micros(),
                    SECOND_MICROS,
                    TimeUnit.MICROSECONDS);
            try {
                offer(callers, visits, controls, start);
                settling.set(true);
                history.flush();
                Overhead overhead = new Overhead(control, target, meter, stop, schedule.orders(), workload.duration());
                settlement = new Settlement(callers, overhead, workload.replays(), settleTimeout)
                        .run(History.open(history.folder()), meter);
            } finally {
                // Limits such as a provider's capacity hold until here, while the backlog drains.
                for (Simulator provider : Simulator.values()) {
                    attempt(() -> controls.resetSettings(provider));
                }
            }
            seconds.execute(() -> attempt(() -> series.add(meter.progress(clock.micros(), true))));
        }

        Summary summary = meter.summary(setup(), settlement);
        controls.note(Event.Kind.FINISHED, summary.toJson());
        Files.writeString(history.folder().resolve("summary.json"), summary.toJson() + "\n");
        return summary;
    }

    private void connect() {
        clients.stream()
                .flatMap(client -> routes.nodes().stream()
                        .map(node -> client.ask(node, Routes.HEALTH).thenAccept(answer -> {
                            if (Client.status(answer) != 200) {
                                routes.doubt(node);
                            }
                        })))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void offer(List<Caller> callers, Visits visits, Controls controls, long start) {
        List<CompletableFuture<Void>> shoppers = IntStream.range(0, callers.size())
                .mapToObj(
                        loop -> new Shoppers(callers.get(loop), visits, schedule, start, loop, callers.size()).start())
                .toList();
        sleepUntil(start, Duration.ZERO);
        attempt(() -> controls.note(Event.Kind.OFFER_BEGAN, ""));
        for (Workload.Step step : workload.timeline()) {
            if (sleepUntil(start, step.at())) {
                attempt(() -> controls.play(step.action()));
            }
        }
        sleepUntil(start, workload.duration());
        attempt(() -> controls.note(Event.Kind.OFFER_ENDED, ""));
        for (Simulator provider : Simulator.values()) {
            attempt(() -> controls.clearFaults(provider));
        }
        shoppers.forEach(CompletableFuture::join);
    }

    private boolean sleepUntil(long start, Duration since) {
        return stop.sleep(start + TimeUnit.MICROSECONDS.convert(since) - clock.micros());
    }

    /** A failure stops the run but not its clearing up. */
    private void attempt(Act act) {
        try {
            act.run();
        } catch (LoadException e) {
            stop.request(String.valueOf(e.getMessage()));
        } catch (IOException e) {
            stop.request("Can't write to " + history.folder() + ": " + e);
        }
    }

    private Summary.Setup setup() {
        return new Summary.Setup(
                workload.name(),
                workload.rate(),
                workload.duration().toMillis() / 1000.0,
                seed,
                history.folder().toString(),
                stop.requested() ? stop.cause() : null);
    }
}
