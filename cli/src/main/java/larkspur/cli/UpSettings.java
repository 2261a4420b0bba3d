package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import larkspur.feed.ProducerSettings;
import larkspur.node.ClusterOption;
import larkspur.platform.Seal;

/** A node's options change no setting, so a later {@code up} sends its new ones as {@code larkspur settings} does. */
final class UpSettings {
    private static final String PROPERTIES = ClusterOption.FEED_PROPERTIES.flag;
    private static final String LAST_DIGEST = "feed-properties.sha256";

    private UpSettings() {}

    static boolean isSetting(String flag) {
        return Stream.of(ClusterOption.values()).anyMatch(option -> option.flag.equals(flag));
    }

    /** An option that the last {@code up} had too is not sent, or a script that starts the cluster would undo later changes. */
    static void send(Path dir, Map<String, String> before, Map<String, String> options, Api api, Api bySecret)
            throws IOException, InterruptedException {
        Map<String, String> texts = new TreeMap<>(options);
        texts.entrySet()
                .removeIf(option ->
                        !isSetting(option.getKey()) || option.getValue().equals(before.get(option.getKey())));
        if (texts.containsKey(PROPERTIES)
                || (Files.exists(dir.resolve(LAST_DIGEST))
                        && !Arrays.equals(digestOf(options), Files.readAllBytes(dir.resolve(LAST_DIGEST))))) {
            texts.put(PROPERTIES, propertiesIn(options));
        }
        if (!texts.isEmpty()) {
            boolean needsSecret = ProducerSettings.hasConfigProviders(texts.getOrDefault(PROPERTIES, ""));
            var _ = SettingsCommand.change(needsSecret ? bySecret : api, texts);
        }
    }

    /** The option names only a file, so the next {@code up} needs this to tell whether that has been edited. */
    static void noteProperties(Path dir, Map<String, String> options) throws IOException {
        if (options.containsKey(PROPERTIES)) {
            Files.write(dir.resolve(LAST_DIGEST), digestOf(options));
        }
    }

    private static byte[] digestOf(Map<String, String> options) throws IOException {
        return Seal.sha256(propertiesIn(options).getBytes(UTF_8));
    }

    private static String propertiesIn(Map<String, String> options) throws IOException {
        String file = options.get(PROPERTIES);
        return file == null ? "" : Files.readString(Path.of(file));
    }
}
