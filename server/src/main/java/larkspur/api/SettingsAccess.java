package larkspur.api;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The cluster's settings, as an operator reads and changes them. Each is named after its option, as in {@code backlog_limit}. Use it on the loop. */
public interface SettingsAccess {
    /** A setting's value. */
    sealed interface Value {}

    record Count(long number) implements Value {}

    record Flag(boolean on) implements Value {}

    record Text(String text) implements Value {}

    /** The contents of a file, of which only this summary is shown. */
    record File(String summary) implements Value {}

    /** A text that is never shown. */
    record Secret() implements Value {}

    /** The contents of a file, which are never shown either. */
    record SecretFile() implements Value {}

    /** With the verb {@code set} it has the settings' names. With {@code split} its number is that of the shards, and otherwise that of a node. */
    record Change(long atMillis, String verb, int number, List<String> names, String by) {}

    /**
     * Who asks for a change.
     *
     * @param by as the records spell that, or empty
     * @param hasSecret whether the caller has the cluster's secret, and may therefore give whatever a founder's options may
     */
    record Requester(String by, boolean hasSecret) {
        public static final Requester UNNAMED = new Requester("", false);
    }

    /** It rises with each change. */
    long number();

    int clusterVersion();

    /** Whether the cluster was restored without its archive and feed, as for a rehearsal. */
    default boolean isDetached() {
        return false;
    }

    /** As this node goes by them. */
    Map<String, Value> values();

    /** The latest that operators have made. */
    List<Change> changes();

    /** Gives all of these their new values, or none. A refusal means that a value is bad. Its reason begins with the setting's name, if one is at fault. */
    void change(Map<String, String> texts, Requester requester, Consumer<Topology.Result> then);
}
