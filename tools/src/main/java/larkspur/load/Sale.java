package larkspur.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.client.ApiRequests;
import larkspur.load.Workload.Simulator;
import larkspur.load.history.HistoryWriter;
import larkspur.load.history.Micros;
import larkspur.load.v1.Event;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Measure;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;

/** The course of a run: prepare, offer while playing the timeline, clear the faults, see orders settle, and sum up. */
record Sale(
        Target target,
        Load.Options options,
        Workload workload,
        Schedule schedule,
        long seed,
        Client control,
        List<Lane> lanes,
        RunClock clock,
        HistoryWriter history,
        Stop stop) {
    /** Time to open files and start the lanes, so that the first orders aren't late. */
    private static final long LEAD_MICROS = 200_000;

    private static final long SECOND_MICROS = 1_000_000;
    private static final HttpRequest HEALTH = HttpRequest.get("/healthz", Headers.NONE);

    private interface Act {
        void run() throws IOException;
    }

    Summary run(Consumer<Progress> listener) throws IOException {
        Visits visits = new Visits(workload, seed);
        Controls controls = new Controls(control, lanes.getFirst().router(), target, workload, clock, history);
        long start;
        try {
            if (directs()) {
                controls.prepare(visits, schedule);
            }
            Rehearsal.run(schedule.orders() / options.part().of(), seed);
            connect();
            recordBudget();
            start = start();
        } catch (LoadException e) {
            // Nothing was offered, so the checker must not take this for a load that was killed.
            controls.note(Event.Kind.FINISHED, "");
            throw e;
        }
        sell(visits, controls, start, listener);
        recordBudget();

        Path folder = history.folder();
        Summary summary = new Results().read(folder.resolve(Measures.FILE)).summary(folder.resolve("series.csv"));
        controls.note(Event.Kind.FINISHED, summary.toJson());
        Files.writeString(folder.resolve("summary.json"), summary.toJson() + "\n");
        return summary;
    }

    /** The first part sets the stock, and plays the faults, settings and replays, for all. */
    private boolean directs() {
        return options.part().number() == 1;
    }

    /** Opens the connections, and finds the nodes that are down, before any order waits for it. */
    private void connect() {
        lanes.stream()
                .flatMap(lane -> Lane.leaders(lane.router().topology(), lane.customers()).stream()
                        .map(node -> {
                            CompletableFuture<Object> tried = new CompletableFuture<>();
                            lane.loop().execute(() -> lane.router().sendThrough(node, "", HEALTH, tried::complete));
                            return tried;
                        }))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void recordBudget() {
        BudgetProbe.read(target, clock).ifPresent(history::add);
    }

    private long start() {
        long soonest = clock.micros() + LEAD_MICROS;
        if (options.startAt() == null) {
            return soonest;
        }
        long start = Micros.of(options.startAt());
        if (start < soonest) {
            throw new LoadException("This load was ready %d s too late to start at %s. Leave it a minute"
                    .formatted(Math.ceilDiv(soonest - start, SECOND_MICROS), options.startAt()));
        }
        return start;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void sell(Visits visits, Controls controls, long start, Consumer<Progress> listener) throws IOException {
        ApiRequests api = new ApiRequests(target.storefrontKey());
        List<Caller> callers = lanes.stream()
                .map(lane -> new Caller(
                        lane, api, new ApiRequests(target.operatorKey()), clock, this::record, new Meter(start)))
                .toList();
        Meter overheads = new Meter(start);
        Overhead overhead = new Overhead(control, target, overheads, schedule.orders(), workload.duration());
        List<Meter> meters = Stream.concat(
                        Stream.of(overheads), callers.stream().map(caller -> caller.meter))
                .toList();
        AtomicBoolean settling = new AtomicBoolean();
        try (Measures measures = new Measures(history.folder(), beginning(start, overhead), meters)) {
            try (Settlement settlement = new Settlement(history.folder(), clock, stop);
                    ScheduledExecutorService seconds = Executors.newSingleThreadScheduledExecutor()) {
                seconds.scheduleAtFixedRate(
                        () -> attempt(() -> {
                            Progress progress = measures.collect(settling.get());
                            history.flush();
                            settlement.flush();
                            listener.accept(progress);
                        }),
                        start + SECOND_MICROS - clock.micros(),
                        SECOND_MICROS,
                        TimeUnit.MICROSECONDS);
                Fates fates = new Fates(clock, overhead::consider, settlement::leave);
                stop.sleep(start - LEAD_MICROS - clock.micros());
                List<CompletableFuture<Void>> shoppers = callers.stream()
                        .map(caller -> new Shoppers(caller, fates, visits, schedule, start, stop).start())
                        .toList();
                play(controls, start);
                shoppers.forEach(CompletableFuture::join);
                settling.set(true);
                settlement.run(callers, fates, workload.replays(), options.settleTimeout());
                overhead.awaitAnswers();
            } finally {
                // Limits such as a provider's capacity hold until here, while the backlog drains.
                for (Simulator provider : Simulator.values()) {
                    attempt(() -> controls.resetSettings(provider));
                }
            }
            measures.end(stop.cause());
        }
    }

    private void play(Controls controls, long start) {
        sleepUntil(start, Duration.ZERO);
        attempt(() -> controls.note(Event.Kind.OFFER_BEGAN, ""));
        for (Workload.Step step : workload.timeline()) {
            if ((directs() || step.action() instanceof Workload.SetRate) && sleepUntil(start, step.at())) {
                attempt(() -> controls.play(step.action()));
            }
        }
        sleepUntil(start, workload.duration());
        attempt(() -> controls.note(Event.Kind.OFFER_ENDED, ""));
        for (Simulator provider : Simulator.values()) {
            attempt(() -> controls.clearFaults(provider));
        }
    }

    private boolean sleepUntil(long start, Duration since) {
        return stop.sleep(start + TimeUnit.MICROSECONDS.convert(since) - clock.micros());
    }

    private void record(Exchange exchange) {
        attempt(() -> history.add(exchange));
    }

    /** A failure stops the run but not its clearing up. */
    private void attempt(Act act) {
        try {
            act.run();
        } catch (LoadException e) {
            stop.request(String.valueOf(e.getMessage()));
        } catch (IOException | UncheckedIOException e) {
            stop.request("Can't write to " + history.folder() + ": " + e);
        }
    }

    private Measure.Beginning beginning(long start, Overhead overhead) {
        return Measure.Beginning.newBuilder()
                .setWorkloadName(workload.name())
                .setWorkloadJson(workload.json())
                .setSeed(seed)
                .setRate(workload.rate())
                .setDurationMicros(TimeUnit.MICROSECONDS.convert(workload.duration()))
                .setStartMicros(start)
                .setPart(options.part().number())
                .setParts(options.part().of())
                .setOverheadSampled(overhead.sampled())
                .build();
    }
}
