package larkspur.load;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import larkspur.client.ApiRequests;
import larkspur.client.ClientException;
import larkspur.client.Problem;
import larkspur.client.Router;
import larkspur.client.Topology;
import larkspur.client.Try;
import larkspur.load.history.HistoryWriter;
import larkspur.load.v1.Run;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;

/** One run of a workload against a cluster, for the command and for programs that run one in their own process. */
public final class Load {
    private static final Duration LONGEST_SHUTDOWN = Duration.ofSeconds(30);
    private static final Duration LONGEST_WAIT = Duration.ofDays(1);

    /**
     * What to run.
     *
     * @param workload a built-in name or a file
     * @param rate orders a second; this and the duration replace the workload's own unless they are null
     * @param seed null for a new one, which is the same for all parts that start at the same time
     * @param startAt null for as soon as it is ready
     */
    public record Options(
            String workload,
            @Nullable Double rate,
            List<RateStep> steps,
            @Nullable Duration duration,
            @Nullable Long seed,
            Duration settleTimeout,
            Part part,
            @Nullable Instant startAt) {}

    private final Target target;
    private final Workload workload;
    private final long seed;
    private final Options options;
    private final Stop stop = new Stop();

    /** @throws LoadException if the workload is not valid */
    public Load(Target target, Options options) {
        if (options.part().of() > 1 && options.startAt() == null) {
            throw new LoadException("The parts of a sale need the same --start-at, such as "
                    + Instant.now().plusSeconds(30).truncatedTo(ChronoUnit.SECONDS));
        }
        if (options.startAt() != null && options.startAt().isAfter(Instant.now().plus(LONGEST_WAIT))) {
            throw new LoadException("--start-at " + options.startAt() + " is more than a day away");
        }
        this.target = target;
        this.options = options;
        this.workload = WorkloadFile.read(options.workload(), options.rate(), options.duration(), options.steps());
        RandomGenerator seeds = options.startAt() == null
                ? new SecureRandom()
                : new SplittableRandom(options.startAt().toEpochMilli());
        this.seed = options.seed() != null
                ? options.seed()
                : Visits.newSeed(Objects.requireNonNullElseGet(options.startAt(), Instant::now), seeds);
    }

    /** Ends the run within a few seconds, from any thread. It still clears its faults and completes its history. */
    public void stop() {
        stop.request("Interrupted");
    }

    /**
     * Blocks until the run is over. The end of the process stops it in good order.
     *
     * @param progress called once a second, on another thread
     * @throws LoadException if the run can't start. One that fails later says so in its summary
     */
    public Summary run(Consumer<Progress> progress) {
        return run(progress, summary -> summary);
    }

    /** A process that is ending also waits for the report. */
    <T> T run(Consumer<Progress> progress, Function<Summary, T> report) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stop();
            over.completeOnTimeout(null, LONGEST_SHUTDOWN.toSeconds(), TimeUnit.SECONDS)
                    .join();
        }));
        Schedule schedule = new Schedule(workload);
        List<Lane> lanes = new ArrayList<>();
        try (Client control = new Client(target.trust())) {
            double requests = schedule.highestRate()
                    * (1 + workload.reads().perOrder())
                    / options.part().of();
            int cores = Runtime.getRuntime().availableProcessors();
            for (Part customers : Lane.split(options.part(), requests, discover(control), cores)) {
                lanes.add(Lane.open(customers, target));
            }
            RunClock clock = new RunClock();
            try (HistoryWriter history = new HistoryWriter(target.historyDir(), header(clock));
                    var _ = new ClockProbe(target, options.part(), clock, history::add)) {
                return report.apply(
                        new Sale(target, options, workload, schedule, seed, control, lanes, clock, history, stop)
                                .run(progress));
            }
        } catch (ClientException e) {
            throw new LoadException(String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw new LoadException("Can't keep a history in " + target.historyDir() + ": " + e, e);
        } finally {
            lanes.forEach(Lane::close);
            over.complete(null);
        }
    }

    /** Both keys can read, so each is tried on what only it may do. An order without a body places nothing. */
    private Topology discover(Client control) {
        ApiRequests api = new ApiRequests(target.storefrontKey());
        try (Router router = Router.connect(control.loop, target.nodes(), target.trust(), api)) {
            requireKey("storefront", control, router, api.place("load", "", new byte[0]));
            requireKey(
                    "operator",
                    control,
                    router,
                    HttpRequest.get("/v1/replays/none", Requests.bearer(target.operatorKey())));
            return router.topology();
        }
    }

    private static void requireKey(String whose, Client control, Router router, HttpRequest request) {
        CompletableFuture<Try> last = new CompletableFuture<>();
        control.loop.execute(() -> router.send("load", request, Router.TIMEOUT, ended -> {
            if (ended.last() || ended.result() instanceof HttpResponse) {
                last.complete(ended);
            }
        }));
        Problem problem = last.join().problem();
        if (problem != null && (problem.status() == 401 || problem.status() == 403)) {
            throw new LoadException(
                    "%s does not take the %s key: %s".formatted(last.join().node(), whose, problem));
        }
    }

    private Run header(RunClock clock) {
        return Run.newBuilder()
                .setWorkloadName(workload.name())
                .setWorkloadJson(workload.json())
                .setSeed(seed)
                .setPart(options.part().number())
                .setParts(options.part().of())
                .setRate(workload.rate())
                .setStartedMicros(clock.micros())
                .setDurationMicros(TimeUnit.MICROSECONDS.convert(workload.duration()))
                .build();
    }
}
