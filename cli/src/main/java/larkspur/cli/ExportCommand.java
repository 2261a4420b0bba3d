package larkspur.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import larkspur.load.ClusterOptions;
import larkspur.transport.Urls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Follows the pages of {@code GET /v1/orders}, one at a time, so that it takes little from a sale that runs beside it. */
@Command(
        name = "export",
        description = "Write the orders of a span of time to standard output, as JSON Lines in any order.")
final class ExportCommand implements Callable<Integer> {
    private static final int BUFFER_BYTES = 1 << 20;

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
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "Go on from where an export of the same span has failed.")
    private String cursor = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Api api = new Api(cluster.nodes(), cluster.operatorKey(), cluster.trust());
        // System.out would hide a full disk, and would encode by the locale.
        OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);
        long orders = 0;
        do {
            JsonNode page = nextPage(api);
            for (JsonNode order : page.path("orders")) {
                out.write(Json.MAPPER.writeValueAsBytes(order));
                out.write('\n');
                orders++;
            }
            out.flush();
            cursor = page.path("next_cursor").stringValue("");
        } while (!cursor.isEmpty());
        command.commandLine().getErr().printf("Exported %,d order%s.%n", orders, orders == 1 ? "" : "s");
        return 0;
    }

    private JsonNode nextPage(Api api) throws InterruptedException {
        try {
            return api.get("/v1/orders?limit=1000&accepted_from=%s&accepted_before=%s&cursor=%s"
                    .formatted(Urls.segment(from), Urls.segment(before), Urls.segment(cursor)));
        } catch (Failure e) {
            throw cursor.isEmpty()
                    ? e
                    : new Failure(e.getMessage() + ". The export is not complete. To append the rest, add --cursor="
                            + cursor);
        }
    }
}
