package larkspur.storage;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import larkspur.platform.Disk;

/** Works out a sealed file's name, which holds the first half of the SHA-256 of its bytes. Files of one name are alike on any node. */
public final class SealedName {
    private static final String PREFIX = "sealed-";
    private static final int DIGEST_BYTES = 16;
    private static final Pattern NAME =
            Pattern.compile(PREFIX + "\\p{XDigit}+" + Pattern.quote(Database.IMMUTABLE_SUFFIX));
    /** From 512 KiB on, the collector would give each piece a region of its own. */
    private static final int PIECE_BYTES = 256 << 10;

    private final MessageDigest digest;
    private long readBytes;

    SealedName() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    public static boolean is(String name) {
        return name.startsWith(PREFIX);
    }

    static Corruption missing(String folder, String name) {
        return new Corruption("The sealed file " + folder + "/" + name + " is missing");
    }

    /** The sealed file in which this damage lies, if any. Whoever finds damage names its file, be that a block, an index or the disk. */
    static Optional<String> namedBy(Corruption damage) {
        return NAME.matcher(String.valueOf(damage.getMessage()))
                .results()
                .findFirst()
                .map(MatchResult::group);
    }

    public static String of(byte[] bytes) {
        SealedName name = new SealedName();
        name.digest.update(bytes);
        return name.finish();
    }

    /** Reads the file through, and throws {@link Corruption} unless it has the bytes that its name stands for. */
    public static void verify(Disk disk, String folder, String name) {
        SealedName found = new SealedName();
        found.read(disk, folder + "/" + name, Long.MAX_VALUE);
        found.require(folder, name);
    }

    /** Takes in up to so many more of the file's bytes, and returns whether it has reached the end. */
    boolean read(Disk disk, String path, long mostBytes) {
        try (Disk.File file = disk.open(path)) {
            long size = file.size();
            long end = readBytes + Math.min(mostBytes, size - readBytes);
            byte[] piece = new byte[Math.clamp(end - readBytes, 0, PIECE_BYTES)];
            while (readBytes < end) {
                int length = (int) Math.min(piece.length, end - readBytes);
                file.read(readBytes, piece, length);
                digest.update(piece, 0, length);
                readBytes += length;
            }
            return readBytes >= size;
        }
    }

    long readBytes() {
        return readBytes;
    }

    String finish() {
        return PREFIX + HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES) + Database.IMMUTABLE_SUFFIX;
    }

    void require(String folder, String name) {
        if (!finish().equals(name)) {
            throw new Corruption(folder + "/" + name + " is damaged: its bytes are not those that it was sealed with");
        }
    }
}
