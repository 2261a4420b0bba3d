package larkspur.node;

import java.nio.file.Path;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whose certificates a command accepts from the archive's and the backup's buckets. It names a file, so each machine has its own. */
public final class BucketCaOption {
    @Option(
            names = "--bucket-ca",
            paramLabel = "FILE",
            description = "The CAs of buckets at https URLs (default: the JDK's public ones).")
    private @Nullable Path file;

    /** Throws {@link IllegalArgumentException} if the file holds no certificate. */
    public Trust trust() {
        return Trust.of(file);
    }
}
