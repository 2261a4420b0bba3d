package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import larkspur.directory.Founding;
import larkspur.platform.ClusterSecret;

/**
 * Ties a data folder to one node of one cluster. Under another layout, stored orders would be looked for elsewhere, and another
 * cluster's log could win an election.
 */
final class LayoutFile {
    /**
     * Earlier releases refuse a layout that starts like this. 0.1.0 would take sorted files for RocksDB's leftovers and delete
     * them, and 0.2.0 would drop the cluster's id from the map.
     */
    private static final String FORMAT = "a release after 0.2.0, ";

    /** For a folder whose map still has cluster version 4, by which 0.4.0 would open files that it can no longer read. */
    private static final String TAKEN_OVER = "a release after 0.5.0, ";

    private static final String PREFIX = "^a release after 0\\.[125]\\.0, ";
    private static final Pattern NODE = Pattern.compile("node (\\d{1,9})\\b");
    private static final Pattern DIGIT = Pattern.compile("\\p{Nd}");

    private LayoutFile() {}

    static String of(int node, Founding founding) {
        return "node " + node + " in " + founding.fingerprint();
    }

    static boolean isOfEarlierRelease(Path dataDir) {
        return readQuietly(dataDir)
                .filter(text -> !text.startsWith(FORMAT) && !text.startsWith(TAKEN_OVER))
                .isPresent();
    }

    /** The number of the node whose folder it is. */
    static Optional<Integer> nodeOf(Path dataDir) {
        return readQuietly(dataDir)
                .map(NODE::matcher)
                .filter(Matcher::find)
                .map(match -> Integer.valueOf(match.group(1)));
    }

    static void check(Path dataDir, String layout, ClusterSecret secret) throws IOException {
        check(dataDir, layout, secret, false);
    }

    /**
     * Writes nothing unless both files agree with the options.
     *
     * @param takenOver see {@link ReleaseCheck#isTakenOver}
     * @throws IllegalArgumentException if they don't
     */
    static void check(Path dataDir, String layout, ClusterSecret secret, boolean takenOver) throws IOException {
        // An earlier release wrote the digits of the machine's language.
        String stored = DIGIT.matcher(layoutIn(dataDir).read().orElse(layout).replaceFirst(PREFIX, ""))
                .replaceAll(digit -> Integer.toString(Integer.parseInt(digit.group())));
        Checks.require(
                stored.equals(layout), "%s belongs to '%s', but the options describe '%s'", dataDir, stored, layout);
        SmallFile cluster = new SmallFile(dataDir.resolve("cluster"), "1 \\p{XDigit}+");
        Checks.require(
                secret.all().map(LayoutFile::markOf).anyMatch(cluster.read().orElse(markOf(secret.current()))::equals),
                "%s belongs to a cluster with another --cluster-secret. If you have changed the secret, give the former one as"
                        + " --old-cluster-secret. Only if that is lost, delete the file 'cluster' in the folder",
                dataDir);
        layoutIn(dataDir).write((takenOver ? TAKEN_OVER : FORMAT) + layout);
        cluster.write(markOf(secret.current()));
    }

    /** Enough to tell clusters apart, and too little to find the secret by. */
    private static String markOf(String secret) {
        CRC32 checksum = new CRC32();
        checksum.update(secret.getBytes(UTF_8));
        return "1 " + Long.toHexString(checksum.getValue());
    }

    private static SmallFile layoutIn(Path dataDir) {
        return new SmallFile(dataDir.resolve("layout"), "(a release after 0\\.1\\.0, )?node \\d+[ -~\\p{Nd}]*");
    }

    /** The check that follows says why a file can't be read. */
    private static Optional<String> readQuietly(Path dataDir) {
        try {
            return layoutIn(dataDir).read();
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
