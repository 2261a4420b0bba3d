package larkspur.load;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import larkspur.load.history.HistoryWriter;
import larkspur.load.v1.Run;
import org.jspecify.annotations.Nullable;

/** One run of a workload against a cluster, for the command and for programs that run one in their own process. */
public final class Load {
    /** Writes are held for up to 5 ms to share packets, as by a proxy. The pacer takes the other one. */
    private static final Duration FLUSH_GAP = Duration.ofMillis(4);

    private static final int REQUESTS_A_SECOND_A_LOOP = 15_000;
    private static final Duration LONGEST_SHUTDOWN = Duration.ofSeconds(30);
    /** Any JSON reader holds a seed below this exactly. */
    private static final long SEED_BOUND = 1L << 53;

    /**
     * What to run.
     *
     * @param workload a built-in name or a file
     * @param rate orders a second; this and the duration replace the workload's own unless they are null
     * @param seed null for a new one
     */
    public record Options(
            String workload,
            @Nullable Double rate,
            @Nullable Duration duration,
            @Nullable Long seed,
            Duration settleTimeout) {}

    private final Target target;
    private final Workload workload;
    private final long seed;
    private final Duration settleTimeout;
    private final Stop stop = new Stop();

    /** @throws LoadException if the workload is not valid */
    public Load(Target target, Options options) {
        this.target = target;
        this.workload = WorkloadFile.read(options.workload(), options.rate(), options.duration());
        this.seed = options.seed() != null ? options.seed() : new SecureRandom().nextLong(SEED_BOUND);
        this.settleTimeout = options.settleTimeout();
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
        List<Client> clients = new ArrayList<>();
        try (Client control = new Client("load-control", Duration.ZERO)) {
            Routes routes = Routes.discover(control, target);
            for (int i = 0; i < loops(schedule); i++) {
                clients.add(new Client("load-" + i, FLUSH_GAP));
            }
            RunClock clock = new RunClock();
            try (HistoryWriter history = new HistoryWriter(target.historyDir(), header(clock))) {
                Sale sale = new Sale(target, workload, schedule, seed, control, clients, routes, clock, history, stop);
                return report.apply(sale.run(settleTimeout, progress));
            }
        } catch (IOException e) {
            throw new LoadException("Can't keep a history in " + target.historyDir() + ": " + e, e);
        } finally {
            clients.forEach(Client::close);
            over.complete(null);
        }
    }

    /** As few as will do: each loop has its own connection to every node, and so its own packets. */
    private int loops(Schedule schedule) {
        double requests = schedule.highestRate() * (1 + workload.reads().perOrder());
        return Math.clamp(
                (long) Math.ceil(requests / REQUESTS_A_SECOND_A_LOOP),
                1,
                Runtime.getRuntime().availableProcessors());
    }

    private Run header(RunClock clock) {
        return Run.newBuilder()
                .setWorkloadName(workload.name())
                .setWorkloadJson(workload.json())
                .setSeed(seed)
                .setRate(workload.rate())
                .setStartedMicros(clock.micros())
                .setDurationMicros(TimeUnit.MICROSECONDS.convert(workload.duration()))
                .build();
    }
}
