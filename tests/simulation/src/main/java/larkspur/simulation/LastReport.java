package larkspur.simulation;

import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** In one seed of four the nodes compute their health through the storm. Once the run has been judged sound, no alarm may be left. */
final class LastReport {
    /** The archive and the backup name a failure for a minute. */
    private static final int SECONDS_TO_CLEAR = 90;

    private static final int SECONDS_BETWEEN_READINGS = 3;

    private LastReport() {}

    static boolean isIn(long seed) {
        return seed % 4 == 3;
    }

    static List<String> failuresOf(World world) {
        List<String> alarms = alarmsOf(world);
        for (int waited = 0; !alarms.isEmpty() && waited < SECONDS_TO_CLEAR; waited += SECONDS_BETWEEN_READINGS) {
            world.simulation.runFor(Duration.ofSeconds(SECONDS_BETWEEN_READINGS));
            alarms = alarmsOf(world);
        }
        return alarms;
    }

    /** A refund that was turned down is rightly named for an hour. */
    private static List<String> alarmsOf(World world) {
        return world.<JsonNode>insist("its health", then -> world.clients.operate("GET", "/v1/health", "", then))
                .path("findings")
                .valueStream()
                .filter(finding -> !finding.path("severity").asString().equals("notice"))
                .filter(finding -> !finding.path("kind").asString().equals("refund_failed"))
                .map(finding -> "A cluster at rest still raises " + finding)
                .toList();
    }
}
