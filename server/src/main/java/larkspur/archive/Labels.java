package larkspur.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Label;
import larkspur.platform.Loop;

/**
 * Makes sure that this node's object store is the cluster's archive. One node writes a label with a random id, and no order is archived
 * until a second node has found it. From then on an object store without that label, such as an empty mount point, is not written to.
 *
 * <p>A copy of the archive has the label too, so the cluster also records the archive's <i>home</i>, which is the identity of the
 * label's file. Another place becomes the home only when an operator puts a file there whose name announces the move.
 */
final class Labels {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    /** Settling a label takes several rounds among the nodes, and after a recovery the lost orders can't be read until then. */
    private static final Duration WHILE_SETTLING = Duration.ofMillis(200);

    /** Every node asks the same shard, so one that finds nothing amiss asks seldom whether the archive has moved. */
    private static final Duration LABEL_LIFETIME = Duration.ofSeconds(30);

    private static final int KEEPER = 0;

    private final Loop loop;
    private final RandomGenerator random;
    private final Intakes intakes;
    private final MovableStore objectStore;
    private final StoreWorker archiveWorker;
    private Label label = Label.getDefaultInstance();
    private long askedNanos;
    private boolean found;

    Labels(Loop loop, RandomGenerator random, Intakes intakes, MovableStore objectStore, StoreWorker archiveWorker) {
        this.loop = loop;
        this.random = random;
        this.intakes = intakes;
        this.objectStore = objectStore;
        this.archiveWorker = archiveWorker;
        loop.execute(this::look);
    }

    /** The archive's label, if orders may go there now. */
    Optional<Label> usable() {
        return found && label.getHomes() > 0 ? Optional.of(label) : Optional.empty();
    }

    /** Blocks, and throws unless the object store has the label and is its home. */
    static void requireHome(ObjectStore objectStore, Label label) throws IOException {
        String home = objectStore.identityOf(pathOf(require(objectStore, label.getId())));
        if (!home.equals(label.getHome())) {
            throw copyInPlaceOf(objectStore, label, home);
        }
    }

    /** A folder with an id for its name counts even if its label has been lost. */
    static List<String> idsIn(ObjectStore objectStore) throws IOException {
        return objectStore.children("").stream()
                .filter(name -> name.matches("[0-9a-f]{16}"))
                .sorted()
                .toList();
    }

    /** Calls back with the cluster's label, or with nothing if its shard doesn't answer. */
    static void read(Intakes intakes, Consumer<Optional<Label>> then) {
        intakes.ask(
                KEEPER,
                ArchiveRequest.newBuilder().setReadLabel(true),
                reply -> then.accept(reply.map(known -> known.getChore().getLabel())));
    }

    private void look() {
        if (!objectStore.isNamed()) {
            found = false;
            loop.schedule(PERIOD, this::look);
            return;
        }
        if (usable().isPresent() && loop.nanoTime() - askedNanos < LABEL_LIFETIME.toNanos()) {
            check();
            return;
        }
        askedNanos = loop.nanoTime();
        read(intakes, reply -> {
            reply.ifPresent(known -> label = known);
            if (label.getSettled()
                    || (reply.isPresent()
                            && (intakes.leads(KEEPER) || !label.getId().isEmpty()))) {
                check();
            } else {
                loop.schedule(WHILE_SETTLING, this::look);
            }
        });
    }

    private void check() {
        Label known = label;
        String fresh = HexFormat.of().toHexDigits(random.nextLong());
        // Until it is settled, the label may be one that a node with a mistaken --archive wrote.
        boolean mayWrite = intakes.leads(KEEPER);
        Label.Builder sighting = Label.newBuilder().setSeenBy(intakes.self()).setSettled(intakes.isAlone());
        archiveWorker.run(
                () -> known.getSettled()
                        ? withHome(known)
                        : sighting.setId(
                                        mayWrite && !has(objectStore, known.getId())
                                                ? write(fresh)
                                                : require(objectStore, known.getId()))
                                .build(),
                seen -> {
                    found = known.getSettled() && seen.filter(known::equals).isPresent();
                    if (seen.isEmpty() || found) {
                        loop.schedule(PERIOD, this::look);
                    } else {
                        report(seen.get());
                    }
                });
    }

    private void report(Label seen) {
        intakes.ask(KEEPER, ArchiveRequest.newBuilder().setSight(seen), reply -> {
            Label before = label;
            reply.ifPresent(known -> label = known.getChore().getLabel());
            if (label.getSettled() && !label.equals(before)) {
                check();
            } else {
                loop.schedule(WHILE_SETTLING, this::look);
            }
        });
    }

    /** Blocks, and returns the label with this object store as its home. Throws if it has another, and no move is announced. */
    private Label withHome(Label known) throws IOException {
        String home = objectStore.identityOf(pathOf(require(objectStore, known.getId())));
        if (home.equals(known.getHome())) {
            return known;
        }
        if (known.getHomes() > 0) {
            try {
                var _ = objectStore.read(announcementOf(known, home), 0, 1);
            } catch (NoSuchFileException _) {
                throw copyInPlaceOf(objectStore, known, home);
            }
        }
        return known.toBuilder().setHome(home).setHomes(known.getHomes() + 1).build();
    }

    private static IOException copyInPlaceOf(ObjectStore objectStore, Label known, String home) {
        return new IOException(
                ("%s is a copy of the archive. Mount the archive there. If you have moved it there, and every node sees"
                                + " it with all its files, create the empty file %s in it")
                        .formatted(objectStore, announcementOf(known, home)));
    }

    /** It names the place, so that it announces no copy of that place, and the move, so that it announces no later return. */
    private static String announcementOf(Label known, String home) {
        return "%s/move-%s-to-%s".formatted(known.getId(), known.getHomes(), home);
    }

    private static String require(ObjectStore objectStore, String id) throws IOException {
        if (!has(objectStore, id)) {
            throw new IOException(
                    ("%s has no %s. It is not mounted, is another cluster's archive, or is not the place that"
                                    + " the other nodes use")
                            .formatted(objectStore, pathOf(id)));
        }
        return id;
    }

    private String write(String id) throws IOException {
        objectStore.put(pathOf(id), textOf(id));
        return require(objectStore, id);
    }

    private static boolean has(ObjectStore objectStore, String id) throws IOException {
        try {
            return !id.isEmpty() && Arrays.equals(textOf(id), objectStore.read(pathOf(id), 0, textOf(id).length));
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private static String pathOf(String id) {
        return id + "/label";
    }

    private static byte[] textOf(String id) {
        return ("Larkspur archive, format 1, " + id + "\n").getBytes(UTF_8);
    }
}
