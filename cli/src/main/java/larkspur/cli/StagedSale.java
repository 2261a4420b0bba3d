package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import larkspur.load.Summary;
import larkspur.load.history.FaultLog;
import larkspur.load.history.History;
import larkspur.load.v1.Fault.Victim;
import tools.jackson.databind.JsonNode;

/** How {@code demo} and {@code chaos} begin and end a sale whose load shares one machine with the nodes. */
final class StagedSale {
    private StagedSale() {}

    /** Its first entry lasts until the caller ends it. Cold code can hold an order up as a fault does. */
    static FaultLog beginFaultLog() {
        var log = new FaultLog();
        log.begin(Victim.NODES, "the nodes have just started");
        return log;
    }

    /** While a shard is slow to answer, the cluster gives only the least that it has accepted. */
    static boolean hasBegun(JsonNode cluster) {
        JsonNode backlog = cluster.path("backlog");
        return backlog.path("accepted").asLong(0) > 0
                || backlog.at("/at_least/accepted").asLong(0) > 0;
    }

    /**
     * The log tells {@code verify} that the nodes were well at all other times. That is untrue if the machine was short of CPU, which the
     * load's own lateness shows whatever the nodes do.
     */
    static void saveFaultLog(FaultLog log, Path histories, PrintWriter out) throws IOException {
        Path summary = History.all(histories).getLast().folder().resolve("summary.json");
        double lagMillis = Files.exists(summary)
                ? Json.MAPPER.readTree(summary).at("/latency/send_lag/p99_ms").asDouble(0)
                : 0;
        if (lagMillis > Summary.TELLING_LAG_MILLIS) {
            out.printf("%nThis machine was short of CPU, so an order may take longer to say why it is held up.%n");
        } else {
            log.save(histories);
        }
    }
}
