package larkspur.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Ties a data folder to a node's place in its cluster. Under another layout, stored orders would be looked for elsewhere. */
final class LayoutFile {
    private LayoutFile() {}

    static void check(Path dataDir, String layout) throws IOException {
        Path file = Files.createDirectories(dataDir).resolve("layout");
        if (!Files.exists(file)) {
            Path draft =
                    Files.writeString(dataDir.resolve("layout.new"), layout + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
            Files.move(draft, file, ATOMIC_MOVE);
        }
        String stored = Files.readString(file).strip();
        if (!stored.equals(layout)) {
            throw new IOException("%s belongs to '%s', but --id, --nodes, --shards and --service-nodes describe '%s'"
                    .formatted(dataDir, stored, layout));
        }
    }
}
