package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import larkspur.load.history.FaultLog;
import larkspur.load.v1.Fault.Victim;
import larkspur.node.ClusterSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

@Command(
        name = "demo",
        description = "Run a short sale through a payment outage and a killed node, and check every order.")
final class DemoCommand implements Callable<Integer> {
    private static final int NODES = 3;
    /** Seven cold JVMs share this machine, which may have two cores. */
    static final int ORDERS_A_SECOND = Math.clamp(50L * Runtime.getRuntime().availableProcessors(), 100, 400);

    // The script, in seconds of the sale.
    private static final int PAYMENT_FAILS = 4;
    private static final int PAYMENT_RETURNS = 9;
    private static final int NODE_DIES = 13;
    private static final int NODE_RETURNS = 17;
    private static final int SALE_ENDS = 24;

    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final String ROW = "%5s %9s %9s %8s   %-8s %s%n";

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var ports = Ports.claim()) {
            return Scratch.within(
                    "larkspur-demo-",
                    scratch ->
                            run(scratch.dir(), ports.first(), spec.commandLine().getOut()));
        }
    }

    private static int run(Path dir, int port, PrintWriter out) throws IOException, InterruptedException {
        // The sale would be over before the node that is killed had warmed up.
        ClusterPlan plan = ClusterPlan.founding(
                NODES, port, ClusterSettings.DEFAULT_SHARDS, ClusterPlan.HOST, Map.of("--warm-up", "0s"));
        var cluster = new LocalCluster(dir, plan, Optional.empty());
        out.printf("Starting %d nodes, a payment provider and a warehouse in %s%n", NODES, dir);
        cluster.up(out);

        out.printf(
                "A flash sale: %d orders a second for %d s, with declines, double clicks and sell-outs.%n%n",
                ORDERS_A_SECOND, SALE_ENDS);
        var faultLog = StagedSale.beginFaultLog();
        Path loadLog = dir.resolve("load.log");
        Process load = Launcher.larkspur(
                        "load", "--dir=" + dir, "--rate=" + ORDERS_A_SECOND, "--duration=" + SALE_ENDS + "s")
                .redirectOutput(loadLog.toFile())
                .start();
        boolean scriptEnded = play(cluster, plan.paymentUrl().resolve("/sim/faults"), load, faultLog, out);
        String lastLine = Files.readString(loadLog).lines().reduce("", (_, later) -> later);
        if (load.exitValue() != 0 || !scriptEnded) {
            throw new Failure("the load failed: " + lastLine);
        }
        JsonNode sale = Json.MAPPER.readTree(lastLine);
        long accepted = sale.path("accepted").asLong();
        long offered = sale.path("offered").asLong();
        if (accepted < offered) {
            out.printf("%nThis machine kept up with only %,d of the %,d orders offered.%n", accepted, offered);
        }
        awaitReturn(cluster);
        StagedSale.saveFaultLog(faultLog, dir.resolve("histories"), out);

        out.printf("%nChecking every answer that shoppers got against the cluster and the providers' ledgers.%n");
        Process verify = Launcher.larkspur("verify", "--dir=" + dir)
                .redirectOutput(Redirect.INHERIT)
                .start();
        if (verify.waitFor() != 0) {
            out.printf("%nFAILED: not every promise could be shown to hold.%n");
            return ExitCode.SOFTWARE;
        }
        out.printf(
                "%nPASSED: all %,d accepted orders settled exactly once, through a payment outage and a killed node.%n",
                accepted);
        return ExitCode.OK;
    }

    /** Plays the faults and reports each second, until the load ends. Returns whether all were played. */
    private static boolean play(LocalCluster cluster, URI paymentFaults, Process load, FaultLog log, PrintWriter out)
            throws IOException, InterruptedException {
        Api api = cluster.api();
        Member victim = cluster.nodes().getLast();
        var firstOrder = new Deadline(PATIENCE);
        while (load.isAlive() && !StagedSale.hasBegun(api.get("/v1/cluster"))) {
            if (!firstOrder.pause()) {
                throw new Failure("no order was accepted within " + PATIENCE.toSeconds() + " s");
            }
        }
        out.printf(ROW, "TIME", "ACCEPTED", "SETTLED", "WAITING", "NODES UP", "PAYMENT");
        long startNanos = System.nanoTime();
        long played = 0;
        JsonNode shown = MissingNode.getInstance();
        while (!load.waitFor(SECOND.minusNanos((System.nanoTime() - startNanos) % SECOND.toNanos()))) {
            long second = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
            JsonNode now = api.get("/v1/cluster");
            if (second <= SALE_ENDS || !now.path("backlog").equals(shown)) {
                out.print(progress(second, now));
                shown = now.path("backlog");
            }
            // A slow report may skip a second, but never that second's event.
            while (played < second) {
                played++;
                if (played == PAYMENT_FAILS) {
                    log.endAll();
                    log.begin(Victim.PROVIDERS, "the payment provider refuses every call");
                    Api.put(paymentFaults, "[{\"fault\": \"refuse\"}]");
                    out.println(
                            "   -- The payment provider goes down. Orders are still accepted, and wait as pending.");
                } else if (played == PAYMENT_RETURNS) {
                    Api.put(paymentFaults, "[]");
                    log.endAll();
                    out.println("   -- The provider is back. The backlog is let through gradually.");
                } else if (played == NODE_DIES) {
                    log.begin(Victim.NODES, victim.name() + " gets SIGKILL");
                    victim.process()
                            .orElseThrow(() -> new Failure(victim.name() + " has died by itself"))
                            .destroyForcibly();
                    out.println("   -- " + victim.name() + " is killed with SIGKILL. The others take over its orders.");
                } else if (played == NODE_RETURNS) {
                    victim.start();
                    out.println("   -- " + victim.name() + " starts again from its disk.");
                }
            }
            out.flush();
        }
        return played >= NODE_RETURNS;
    }

    private static String progress(long second, JsonNode cluster) {
        JsonNode backlog = cluster.path("backlog");
        List<NodeStatus> ready =
                NodeStatus.all(cluster).stream().filter(NodeStatus::isReady).toList();
        boolean paymentDown = ready.stream().anyMatch(node -> node.findsDown("payment"));
        return ROW.formatted(
                second + " s",
                count(backlog, "accepted"),
                count(backlog, "settled"),
                count(backlog, "moving"),
                ready.size() + " of " + NODES,
                paymentDown ? "down" : "up");
    }

    /** A sum that leaves out a shard in mid-election would look like lost orders. */
    private static String count(JsonNode backlog, String field) {
        return backlog.path("unanswered_shards").isEmpty()
                ? "%,d".formatted(backlog.path(field).asLong())
                : "?";
    }

    private static void awaitReturn(LocalCluster cluster) throws InterruptedException {
        var deadline = new Deadline(PATIENCE);
        for (Member node : cluster.nodes()) {
            while (!Api.isOk(node.url().resolve("/readyz"))) {
                if (!deadline.pause()) {
                    throw new Failure(node.name() + " has not caught up after " + PATIENCE.toSeconds() + " s");
                }
            }
        }
    }
}
