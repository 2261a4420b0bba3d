package larkspur.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The cluster's secret, and those that it has replaced.
 *
 * @param old they only open what was stored under them, and admit nobody
 */
public record ClusterSecret(String current, List<String> old) {
    public static ClusterSecret of(String current) {
        return new ClusterSecret(current, List.of());
    }

    /** Spaces or commas separate the old secrets. A secret may itself hold a comma, so each word is also tried whole. */
    public static ClusterSecret of(String current, String old) {
        return new ClusterSecret(
                current,
                Stream.concat(Stream.of(old.split("\\s+")), Stream.of(old.split("[,\\s]+")))
                        .filter(secret -> !secret.isEmpty())
                        .distinct()
                        .toList());
    }

    /** The current one comes first. */
    public Stream<String> all() {
        return Stream.concat(Stream.of(current), old.stream());
    }

    /** Empty if none of the secrets opens it. */
    public Optional<byte[]> open(Function<String, Seal> sealOf, byte[] sealed) {
        return all().flatMap(secret -> sealOf.apply(secret).open(sealed).stream())
                .findFirst();
    }

    /** A bearer key for the settings alone, with which a lost operator key is replaced. It doesn't give the secret away. */
    public String settingsKey() {
        return HexFormat.of().formatHex(Seal.sha256(("larkspur settings key 1\n" + current).getBytes(UTF_8)));
    }

    /** Leaves the secrets out. */
    @Override
    public String toString() {
        return "ClusterSecret";
    }
}
