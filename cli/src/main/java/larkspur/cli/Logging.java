package larkspur.cli;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Turns the log's variables into the properties that logback.xml reads. */
final class Logging {
    /** The system property with a node's place among those of its machine, which share one log. */
    static final String PLACE_PROPERTY = "larkspur.machine.place";

    private static final List<String> LEVELS = List.of("trace", "debug", "info", "warn", "error", "off");

    private Logging() {}

    /**
     * Logback would take an empty or unknown level for DEBUG, and with an unknown format it would log nothing.
     *
     * @throws Failure that names the variable
     */
    static void configure(Map<String, String> environment) {
        choose(environment, "LOG_FORMAT", List.of("text", "json"));
        choose(environment, "LOG_LEVEL", LEVELS);
        choose(environment, "RAFT_LOG_LEVEL", LEVELS);
        choose(environment, "KAFKA_LOG_LEVEL", LEVELS);
        String place = System.getProperty(PLACE_PROPERTY);
        if (place != null) {
            System.setProperty("larkspur.log.tag", "[" + place + "]");
            System.setProperty("larkspur.log.context", "true");
        }
    }

    /** From now on a reader of standard error that stalls costs lines of the log, and holds up no thread. */
    static void neverWaitForTheReader() {
        System.setProperty("larkspur.log.flush", "false");
        System.setErr(NonBlockingOutput.around(System.err));
    }

    private static void choose(Map<String, String> environment, String name, List<String> choices) {
        String variable = OptionSources.PREFIX + name;
        String value = environment.getOrDefault(variable, "").strip().toLowerCase(Locale.ROOT);
        if (choices.contains(value)) {
            System.setProperty(variable.toLowerCase(Locale.ROOT).replace('_', '.'), value);
        } else if (!value.isEmpty()) {
            throw new Failure("%s must be %s or %s"
                    .formatted(variable, String.join(", ", choices.subList(0, choices.size() - 1)), choices.getLast()));
        }
    }
}
