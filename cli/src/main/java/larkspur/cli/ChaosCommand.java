package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import larkspur.load.history.History;
import larkspur.node.ClusterSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "chaos",
        sortOptions = false,
        description = "Play a seeded schedule of faults on a cluster of its own, under load, and check every order.")
final class ChaosCommand implements Callable<Integer> {
    private static final int FEWEST_NODES = Resizing.COPIES;
    private static final int MOST_NODES = ClusterSettings.DEFAULT_SHARDS;
    private static final int MOST_ROUNDS = 20;
    private static final int HIGHEST_RATE = 10_000;
    private static final int SEEDS = 1_000_000;
    /** Within the length of some faults, so that repairs begin and are overtaken by a node's return. */
    private static final String REPAIR_AFTER = "8s";

    @Spec
    private CommandSpec spec;

    @Option(names = "--seed", paramLabel = "N", description = "Draws the schedule. Default: a new one.")
    private long seed = new Random().nextInt(SEEDS);

    @Option(
            names = "--faults",
            split = "[,\\s]+",
            splitSynopsisLabel = ",",
            paramLabel = "FAULT",
            converter = FaultName.class,
            description = "Default: all of ${COMPLETION-CANDIDATES}.")
    private @Nullable List<Fault> faults;

    @Option(names = "--rounds", paramLabel = "N", description = "Each plays every fault once. Default: 1.")
    private int rounds = 1;

    @Option(names = "--nodes", paramLabel = "N", description = "At the start. Default: " + FEWEST_NODES + ".")
    private int nodes = FEWEST_NODES;

    @Option(names = Racks.MACHINES, paramLabel = "N", description = "As for `up`. It adds the fault lose-machine.")
    private int machines;

    @Option(names = Racks.ZONES, paramLabel = "N", description = "As for `up`. Three or more add the fault lose-zone.")
    private int zones;

    @Option(names = "--rate", paramLabel = "R", description = "Orders a second. Default here: ${DEFAULT-VALUE}.")
    private long rate = DemoCommand.ORDERS_A_SECOND;

    @Option(names = "--workload", paramLabel = "NAME|FILE", description = "As for `load`. Default: ${DEFAULT-VALUE}.")
    private String workload = "flash";

    @Option(names = "--port", paramLabel = "PORT", description = "The first of 200 ports. Default: any that are free.")
    private @Nullable Integer port;

    @Option(names = "--keep", description = "Keep the logs, data and history also if all is well.")
    private boolean keep;

    @Option(names = "--dry-run", description = "Only show the schedule.")
    private boolean dryRun;

    @Override
    public Integer call() throws IOException, InterruptedException {
        requireWithin("--nodes", nodes, FEWEST_NODES, MOST_NODES);
        requireWithin("--rounds", rounds, 1, MOST_ROUNDS);
        requireWithin("--rate", rate, 1, HIGHEST_RATE);
        if (port != null) {
            requireWithin("--port", port, 1, ClusterPlan.MAX_PORT);
        }
        if (faults != null && faults.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "--faults names no fault");
        }
        var racks = new Racks(machines, zones);
        try {
            racks.requireFor(nodes);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
        List<Fault> suited = Arrays.stream(Fault.values())
                .filter(fault -> fault.suits(racks))
                .toList();
        if (faults != null && !suited.containsAll(faults)) {
            throw new ParameterException(
                    spec.commandLine(), "lose-machine needs --machines, and lose-zone three --zones or more");
        }
        List<ScheduledFault> schedule = Schedule.draw(seed, nodes, racks, faults == null ? suited : faults, rounds);
        if (schedule.stream()
                .anyMatch(
                        blow -> blow.nodes().size() > MOST_NODES || blow.nodes().contains(ClusterPlan.MAX_NODES))) {
            throw new ParameterException(
                    spec.commandLine(), "That schedule has too many nodes join. Give fewer --rounds or --nodes");
        }
        PrintWriter out = spec.commandLine().getOut();
        out.printf("The schedule of seed %d:%n%n", seed);
        var table = new Table("#", "FAULT", "");
        IntStream.range(0, schedule.size())
                .forEach(i -> table.add(
                        i + 1, schedule.get(i).fault(), schedule.get(i).describe()));
        table.print(out);
        if (dryRun) {
            return ExitCode.OK;
        }
        if (port != null) {
            return run(schedule, port, out);
        }
        try (var ports = Ports.claim()) {
            return run(schedule, ports.first(), out);
        }
    }

    private int run(List<ScheduledFault> schedule, int firstPort, PrintWriter out)
            throws IOException, InterruptedException {
        return Scratch.within("larkspur-chaos-", scratch -> run(schedule, firstPort, scratch, out));
    }

    private int run(List<ScheduledFault> schedule, int firstPort, Scratch scratch, PrintWriter out)
            throws IOException, InterruptedException {
        Path dir = scratch.dir();
        ClusterPlan plan = ClusterPlan.founding(
                nodes,
                firstPort,
                ClusterSettings.DEFAULT_SHARDS,
                LinkProxy.HOST,
                new Racks(machines, zones).addedTo(Map.of("--repair-after", REPAIR_AFTER)));
        var cluster = new LocalCluster(dir, plan, Optional.empty());
        out.printf("%nStarting %d nodes and both providers in %s, which stays if anything fails.%n", nodes, dir);
        scratch.keep(true);
        try (var cables = new LinkProxy()) {
            for (int node = 0; node < nodes; node++) {
                cables.connect(node, plan.peerPort(node));
            }
            cluster.up(out);
            var faultLog = StagedSale.beginFaultLog();
            var fleet = new Fleet(cluster, faultLog);
            List<Instant> times = play(schedule, new FaultInjector(cluster, fleet, cables, faultLog), dir, out);
            StagedSale.saveFaultLog(faultLog, dir.resolve("histories"), out);
            reportStalls(schedule, times, Stalls.of(History.all(dir.resolve("histories")), plan.shards()), fleet, out);

            out.println();
            Process verify = Launcher.larkspur("verify", "--dir=" + dir)
                    .redirectOutput(Redirect.INHERIT)
                    .start();
            while (verify.isAlive()) {
                fleet.pause(Duration.ofMillis(100));
            }
            out.println();
            fleet.surprises().forEach(out::println);
            boolean passed = verify.exitValue() == 0 && fleet.surprises().isEmpty();
            scratch.keep(keep || !passed);
            out.println(
                    passed
                            ? "PASSED: every promise held through %d faults (seed %d).".formatted(schedule.size(), seed)
                            : "FAILED with seed %d. The logs, data and history are in %s".formatted(seed, dir));
            return passed ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    /** Returns when each blow began, and when the last was over. */
    private List<Instant> play(List<ScheduledFault> schedule, FaultInjector injector, Path dir, PrintWriter out)
            throws IOException, InterruptedException {
        // How long the faults take depends on the machine, so the load is ended by hand.
        Path log = dir.resolve("logs/load.log");
        Process load = Launcher.larkspur(
                        "load", "--dir=" + dir, "--workload=" + workload, "--rate=" + rate, "--duration=24h")
                .redirectOutput(log.toFile())
                .start();
        Fleet fleet = injector.fleet();
        Api api = injector.cluster().api();
        fleet.await("the first order", () -> !load.isAlive() || StagedSale.hasBegun(api.get("/v1/cluster")));
        out.printf("Offering %,d orders a second of `%s`.%n%n", rate, workload);
        injector.awaitRest();
        List<Instant> times = new ArrayList<>(List.of(Instant.now()));
        for (ScheduledFault blow : schedule) {
            out.printf(
                    "%4d s  %d. %s%n",
                    Duration.between(times.getFirst(), times.getLast()).toSeconds(), times.size(), blow.describe());
            injector.deal(blow);
            times.add(Instant.now());
            if (!load.isAlive()) {
                throw new Failure("the load has ended early; see " + log);
            }
        }
        load.toHandle().destroy();
        fleet.await("the load to end", () -> !load.isAlive());
        return times;
    }

    private static void reportStalls(
            List<ScheduledFault> schedule, List<Instant> times, List<Stalls.Stall> all, Fleet fleet, PrintWriter out) {
        var table = new Table("#", "FAULT", "LONGEST STALL OF ACCEPTS", "SHARDS OVER 0.5 s", "HALTS ON A BAD CHECKSUM");
        for (int i = 0; i < schedule.size(); i++) {
            List<Stalls.Stall> stalls = Stalls.noticedIn(all, times.get(i), times.get(i + 1));
            table.add(
                    i + 1,
                    schedule.get(i).fault(),
                    stalls.stream()
                            .map(Stalls.Stall::length)
                            .max(Comparator.naturalOrder())
                            .map(longest -> String.format(Locale.ROOT, "%.2f s", longest.toMillis() / 1000.0))
                            .orElse("nothing was accepted"),
                    stalls.stream()
                            .filter(stall -> stall.length().compareTo(Stalls.NOTICED) > 0)
                            .map(Stalls.Stall::shard)
                            .distinct()
                            .count(),
                    fleet.halts(times.get(i), times.get(i + 1)));
        }
        out.println();
        table.print(out);
    }

    private void requireWithin(String option, long value, long least, long most) {
        if (value < least || value > most) {
            throw new ParameterException(
                    spec.commandLine(), "%s must be %d to %d, not %d".formatted(option, least, most, value));
        }
    }

    static final class FaultName implements ITypeConverter<Fault> {
        @Override
        public Fault convert(String typed) {
            return Arrays.stream(Fault.values())
                    .filter(fault -> fault.toString().equalsIgnoreCase(typed.replace('_', '-')))
                    .findFirst()
                    .orElseThrow(() -> new TypeConversionException(
                            "'" + typed + "' is not one of " + Arrays.toString(Fault.values())));
        }
    }
}
