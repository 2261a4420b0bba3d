package larkspur.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import larkspur.node.ClusterOption;

/** A node's options change no setting, so a later {@code up} sends its new ones as {@code larkspur settings} does. */
final class UpSettings {
    private UpSettings() {}

    static boolean isSetting(String flag) {
        return Stream.of(ClusterOption.values()).anyMatch(option -> option.flag.equals(flag));
    }

    /** An option that the last {@code up} had too is not sent, or a script that starts the cluster would undo later changes. */
    static void send(Map<String, String> before, Map<String, String> options, Api api)
            throws IOException, InterruptedException {
        Map<String, String> texts = new TreeMap<>();
        for (var option : options.entrySet()) {
            String flag = option.getKey();
            String value = option.getValue();
            if (isSetting(flag) && !value.equals(before.get(flag))) {
                texts.put(
                        flag,
                        flag.equals(ClusterOption.FEED_PROPERTIES.flag) ? Files.readString(Path.of(value)) : value);
            }
        }
        if (!texts.isEmpty()) {
            var _ = SettingsCommand.change(api, texts);
        }
    }
}
