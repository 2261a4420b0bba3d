package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import larkspur.storage.Checksum;
import larkspur.storage.FileDisk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A line that a node remembers, and under it the line's checksum. A file that is damaged counts as missing, since the options
 * and the peers have all that it held.
 *
 * @param unchecked matches a sound line of the releases that wrote no checksum
 */
record SmallFile(Path file, String unchecked) {
    private static final Logger LOG = LoggerFactory.getLogger(SmallFile.class);

    Optional<String> read() throws IOException {
        Optional<String> text = bytesOf(file).map(bytes -> new String(bytes, UTF_8));
        if (text.isEmpty()) {
            return text;
        }
        String line = text.get().lines().findFirst().orElse("");
        if (text.get().equals(textOf(line)) || (text.get().equals(line + "\n") && line.matches(unchecked))) {
            return Optional.of(line);
        }
        LOG.error("The file {} is damaged, and counts as missing", file);
        return Optional.empty();
    }

    void write(String line) throws IOException {
        store(file, textOf(line).getBytes(UTF_8));
    }

    /** Durable on return. A file that holds these bytes already is left alone, so that a node can start on a full disk. */
    static void store(Path file, byte[] bytes) throws IOException {
        if (bytesOf(file).filter(old -> Arrays.equals(old, bytes)).isEmpty()) {
            FileDisk.replace(file, bytes);
        }
    }

    /** Empty if it is missing, or the disk can't read it. */
    static Optional<byte[]> bytesOf(Path file) throws IOException {
        try {
            return Files.exists(file) ? Optional.of(Files.readAllBytes(file)) : Optional.empty();
        } catch (AccessDeniedException e) {
            throw e;
        } catch (IOException e) {
            LOG.error("The file {} can't be read ({}), and counts as missing", file, e.getMessage());
            return Optional.empty();
        }
    }

    private static String textOf(String line) {
        return line + "\n" + HexFormat.of().toHexDigits(Checksum.of(line.getBytes(UTF_8))) + "\n";
    }
}
