package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.Objects;
import java.util.concurrent.Callable;
import larkspur.load.ClusterOptions;
import larkspur.transport.Urls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Follows the pages of {@code GET /v1/orders}, one at a time, so that it takes little from a sale that runs beside it. */
@Command(
        name = "export",
        description = "Write the orders of a span of time to standard output, as JSON Lines in any order.")
final class ExportCommand implements Callable<Integer> {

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

    @Override
    public Integer call() throws IOException, InterruptedException {
        Api api = new Api(cluster.nodes(), cluster.operatorKey(), cluster.trust());
        // System.out would hide a full disk, and would encode by the locale.
        Writer out = new BufferedWriter(new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8));
        long orders = 0;
        do {
            orders += write(nextPage(api), out);
        } while (!cursor.isEmpty());
        command.commandLine().getErr().printf("Exported %,d order%s.%n", orders, orders == 1 ? "" : "s");
        return 0;
    }

    /** Copies each order's text, which has no line break, and moves the cursor on. Returns how many there were. */
    private int write(String page, Writer out) throws IOException {
        int orders = 0;
        try (JsonParser in = Json.MAPPER.createParser(page.toCharArray())) {
            in.nextToken();
            while (in.nextName() != null) {
                if (in.currentName().equals("next_cursor")) {
                    cursor = Objects.requireNonNullElse(in.nextStringValue(), "");
                } else if (in.nextToken() == JsonToken.START_ARRAY
                        && in.currentName().equals("orders")) {
                    for (; in.nextToken() == JsonToken.START_OBJECT; orders++) {
                        int start = offset(in);
                        out.write(page, start, offset(in.skipChildren()) + 1 - start);
                        out.write('\n');
                    }
                } else {
                    in.skipChildren();
                }
            }
        }
        out.flush();
        return orders;
    }

    private static int offset(JsonParser in) {
        return (int) in.currentTokenLocation().getCharOffset();
    }

    private String nextPage(Api api) throws InterruptedException {
        try {
            // A node of 0.5.0 refuses a parameter that it doesn't know, even an empty one.
            String changed = (changedFrom + changedBefore).isEmpty()
                    ? ""
                    : "&changed_from=%s&changed_before=%s"
                            .formatted(Urls.segment(changedFrom), Urls.segment(changedBefore));
            return api.getText("/v1/orders?limit=1000&accepted_from=%s&accepted_before=%s&cursor=%s%s"
                    .formatted(Urls.segment(from), Urls.segment(before), Urls.segment(cursor), changed));
        } catch (Failure e) {
            throw cursor.isEmpty()
                    ? e
                    : new Failure(e.getMessage() + ". The export is not complete. To append the rest, add --cursor="
                            + cursor);
        }
    }
}
