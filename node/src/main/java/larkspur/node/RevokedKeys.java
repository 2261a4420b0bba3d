package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.api.Keys;
import larkspur.node.v1.Welcome;
import larkspur.platform.StorageFailure;
import larkspur.storage.Checksum;
import larkspur.storage.FileDisk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * The keys that a founder once started with and then went without. Their checksums travel with its settings, so that a node that never
 * had such a key doesn't take it from an old disk. A note only ever keeps a node from taking settings, and makes none take any: the key
 * may have been put back, by a founder that never knew it was gone.
 */
record RevokedKeys(Path dataDir, String secret) {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedKeys.class);
    private static final String FILE = "revoked-keys";

    /**
     * Stores the keys of this start, and returns all notes, the latest first.
     *
     * @param running another node's answer, which makes up for a lost disk
     */
    List<Integer> note(ClusterSettings settings, Optional<Welcome> running) throws IOException {
        Optional<Welcome> stored = Applicant.read(dataDir.resolve(FILE), secret);
        List<Integer> current = checksumsOf(settings.keys());
        Stream<Integer> dropped =
                stored.stream().flatMap(last -> keysOf(last).stream()).filter(key -> !current.contains(key));
        Stream<Integer> known = Stream.concat(stored.stream(), running.filter(Welcome::getFirstHand).stream())
                .flatMap(welcome -> welcome.getReplacedList().stream());
        List<Integer> notes = Stream.concat(dropped, known)
                .distinct()
                .limit(SettingsOrder.MOST_REPLACED)
                .toList();
        if (stored.isEmpty()
                || !keysOf(stored.get()).equals(current)
                || !stored.get().getReplacedList().equals(notes)) {
            store(settings, notes);
        }
        return notes;
    }

    /** Whether those offered have a key that the holder knows was revoked. One that they have a note of too was put back since. */
    static boolean wouldReturn(Welcome offered, Welcome held) {
        return !offered.getFirstHand()
                && keysOf(offered).stream()
                        .anyMatch(key -> held.getReplacedList().contains(key)
                                && !keysOf(held).contains(key)
                                && !offered.getReplacedList().contains(key));
    }

    /** A full disk must not keep a key from being revoked. The next start finds the older keys, and notes them again. */
    private void store(ClusterSettings settings, List<Integer> notes) {
        Welcome welcome = Welcome.newBuilder()
                .setSettings(JsonMapper.shared().writeValueAsString(settings))
                .addAllReplaced(notes)
                .build();
        try {
            FileDisk.replace(dataDir.resolve(FILE), Seal.ofWelcomes(secret).close(welcome.toByteArray()));
        } catch (StorageFailure e) {
            LOG.warn("{}", e.getMessage());
        }
    }

    private static List<Integer> keysOf(Welcome welcome) {
        return checksumsOf(Applicant.settingsOf(welcome).keys());
    }

    /** A key that is moved to another role is revoked in its first. */
    private static List<Integer> checksumsOf(Keys keys) {
        return Stream.of(
                        keys.storefront().stream().map("storefront "::concat),
                        keys.operator().stream().map("operator "::concat),
                        keys.token().stream().map("token "::concat))
                .flatMap(role -> role)
                .map(key -> Checksum.of(key.getBytes(UTF_8)))
                .toList();
    }
}
