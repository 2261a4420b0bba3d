package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import larkspur.load.ClusterOptions;
import larkspur.transport.Urls;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Follows the pages of {@code GET /v1/orders} in one lane for each node, so that no node gives it much of a sale's time. */
@Command(
        name = "export",
        description = "Write the orders of a span of time to standard output, as JSON Lines in any order.")
final class ExportCommand implements Callable<Integer> {
    private static final int MOST_LANES = 16;

    @Spec
    private CommandSpec command;

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--accepted-from",
            paramLabel = "TIME",
            description =
                    "Like 2027-01-12T09:30:00Z, or 2027-01-12 for the start of that day in UTC (default: the first order).")
    private String from = "";

    @Option(
            names = "--accepted-before",
            paramLabel = "TIME",
            description = "The first moment that is left out (default: none).")
    private String before = "";

    @Option(
            names = "--changed-from",
            paramLabel = "TIME",
            description = "Only orders that were accepted, took a step, were refunded or got a shipment from then on.")
    private String changedFrom = "";

    @Option(names = "--changed-before", paramLabel = "TIME", description = "The end of that span (default: none).")
    private String changedBefore = "";

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "Go on from where an export of the same span has failed.")
    private String cursor = "";

    private final AtomicLong orders = new AtomicLong();
    private final AtomicBoolean hasMoved = new AtomicBoolean();
    private final AtomicReference<@Nullable Failure> failure = new AtomicReference<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<ExportLane> lanes = cursor.isEmpty() ? ExportLane.evenly(countLanes()) : ExportLane.resumedAt(cursor);
        // System.out would hide a full disk, and would encode by the locale.
        Writer out = new BufferedWriter(new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Boolean>> tasks = IntStream.range(0, lanes.size())
                    .<Callable<Boolean>>mapToObj(number -> () -> follow(lanes.get(number), apiFrom(number), out))
                    .toList();
            for (Future<Boolean> ended : threads.invokeAll(tasks)) {
                if (ended.state() == Future.State.FAILED) {
                    throw new IOException(ended.exceptionNow().getMessage(), ended.exceptionNow());
                }
            }
        }
        Failure first = failure.get();
        if (first != null) {
            throw hasMoved.get() || !cursor.isEmpty() ? incomplete(first, lanes) : first;
        }
        command.commandLine().getErr().printf("Exported %,d order%s.%n", orders.get(), orders.get() == 1 ? "" : "s");
        return 0;
    }

    private int countLanes() throws InterruptedException {
        JsonNode map = apiFrom(0).get("/v1/topology");
        return Math.clamp(Math.min(map.path("nodes").size(), map.path("shards").size()), 1, MOST_LANES);
    }

    /** Each lane begins with another node, since the node that answers spells out the orders. */
    private Api apiFrom(int lane) {
        List<URI> nodes = new ArrayList<>(cluster.nodes());
        Collections.rotate(nodes, -lane);
        return new Api(nodes, cluster.operatorKey(), cluster.trust());
    }

    /** Returns whether the lane has reached its end. It stops once any lane has failed. */
    private boolean follow(ExportLane lane, Api api, Writer out) throws IOException, InterruptedException {
        try {
            while (!lane.isDone() && failure.get() == null) {
                String page = api.getText(pathOf(lane));
                synchronized (out) {
                    orders.addAndGet(lane.write(page, out));
                }
                hasMoved.set(true);
            }
        } catch (Failure e) {
            failure.compareAndSet(null, e);
        }
        return lane.isDone();
    }

    private String pathOf(ExportLane lane) {
        // A node of 0.5.0 refuses a parameter that it doesn't know, even an empty one.
        String changed = (changedFrom + changedBefore).isEmpty()
                ? ""
                : "&changed_from=%s&changed_before=%s"
                        .formatted(Urls.segment(changedFrom), Urls.segment(changedBefore));
        return "/v1/orders?limit=1000&accepted_from=%s&accepted_before=%s&cursor=%s%s"
                .formatted(Urls.segment(from), Urls.segment(before), Urls.segment(lane.cursor()), changed);
    }

    private static Failure incomplete(Failure cause, List<ExportLane> lanes) {
        String places = lanes.stream()
                .filter(lane -> !lane.isDone())
                .map(ExportLane::place)
                .collect(joining(","));
        return new Failure(
                cause.getMessage() + ". The export is not complete. To append the rest, add --cursor=" + places);
    }
}
