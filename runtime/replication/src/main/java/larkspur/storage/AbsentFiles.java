package larkspur.storage;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/**
 * The sealed files that a node's open databases lack, for whoever fetches them. A read that needs one throws
 * {@link larkspur.platform.FileAbsent}, and a merge that needs one is put off. See journal/opening-early.md.
 */
public final class AbsentFiles {
    /** From the most urgent. Only a leader reads, so a database that has been read counts as a leader's. */
    public enum Urgency {
        AWAITED,
        KEYS_OF_A_LEADER,
        LISTS_OF_A_LEADER,
        OTHER_KEYS,
        OTHER_LISTS
    }

    /** Only the fetcher understands the source, and the file's place in it. */
    public record Wanted(String name, long sizeBytes, ByteString source, ByteString place, Urgency urgency) {}

    final List<FileSet> databases = new CopyOnWriteArrayList<>();

    /** It does not block. */
    public Optional<Wanted> mostWanted(Predicate<String> mayBeFetched) {
        return databases.stream()
                .flatMap(files -> files.absent.mostWanted(mayBeFetched).stream())
                .min(Comparator.comparing(Wanted::urgency));
    }

    /** Of the files that are there but damaged, which {@link FileRepairs} see to. It does not block. */
    public long damagedBytes() {
        return databases.stream().mapToLong(files -> files.repairs.sizeBytes()).sum();
    }

    /** It does not block. */
    public long sizeBytes() {
        return databases.stream().mapToLong(files -> files.absent.sizeBytes()).sum();
    }

    /**
     * Gives the file to every database that lacks it. Any thread may call this, but only one at a time for a name.
     *
     * @throws Corruption if the bytes are not those that the name stands for
     * @throws DiskFull if they would take the room that the log needs
     */
    public void deliver(String name, byte[] bytes) {
        if (!SealedName.of(bytes).equals(name)) {
            throw new Corruption("What was fetched as " + name + " has other bytes than it was sealed with");
        }
        List<FileSet> lacking =
                databases.stream().filter(files -> files.absent.has(name)).toList();
        if (!lacking.isEmpty()) {
            try (Arrival arrival = new Arrival(lacking.getFirst().disk(), name)) {
                arrival.write(bytes);
                lacking.forEach(files -> files.receive(Arrival.FOLDER, name));
            }
        }
    }
}
