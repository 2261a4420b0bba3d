package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import larkspur.storage.FileDisk;

/** The provider regions that a founder last started with. Nodes that join have no such file, since members give them the list. */
record RegionsFile(Path dataDir) {
    private static final String NAME = "regions";

    /** Asks the other founders, once, and is empty if none answers. */
    interface Founders {
        Optional<ProviderRegions> regions() throws InterruptedException;
    }

    /**
     * Holds the regions against the stored ones or, if none are stored, against a running founder's. Then it stores them.
     *
     * @return why the node must not start, in which case nothing was stored
     */
    Optional<String> update(ProviderRegions own, Founders others) throws IOException, InterruptedException {
        Path file = dataDir.resolve(NAME);
        boolean stored = Files.exists(file);
        Optional<String> known = stored
                ? Optional.of(Files.readString(file).strip())
                : others.regions().map(ProviderRegions::text);
        Optional<String> objection = known.flatMap(own::objectionTo);
        if (objection.isEmpty() && !(stored && known.orElseThrow().equals(own.text()))) {
            FileDisk.replace(file, (own.text() + "\n").getBytes(UTF_8));
        }
        return objection.map(
                cause -> ("The provider regions differ from those %s: %s. Give this node the cluster's list. To"
                                + " change the list itself, let all orders finish, stop every node, and delete the file '%s' in"
                                + " each founder's data folder")
                        .formatted(stored ? "in " + file : "of the running founders", cause, NAME));
    }
}
