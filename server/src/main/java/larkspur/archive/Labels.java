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
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that this node's object store is the cluster's archive. One node writes a label with a random id, and no order is archived
 * until a second node has found it. From then on an object store without that label, such as an empty mount point, is not written to.
 *
 * <p>A copy of the archive has the label too, so the cluster also records the archive's <i>home</i>, which is the identity of the
 * label's file, and a bucket's endpoint. Another place becomes the home only when an operator puts a file there whose name announces the move.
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
    private final StoreWorker departures;
    private Label label = Label.getDefaultInstance();
    private long askedNanos;
    private boolean found;

    /** The latest that was found. */
    private @Nullable Home home;

    /** @param departures for work in a place that the archive has left, which may well be dead */
    Labels(
            Loop loop,
            RandomGenerator random,
            Intakes intakes,
            MovableStore objectStore,
            StoreWorker archiveWorker,
            StoreWorker departures) {
        this.loop = loop;
        this.random = random;
        this.intakes = intakes;
        this.objectStore = objectStore;
        this.archiveWorker = archiveWorker;
        this.departures = departures;
        loop.execute(this::look);
    }

    MovableStore.Places places() {
        return objectStore.places();
    }

    /** The archive's home, if orders may go there now. */
    Optional<Home> usable() {
        return Optional.ofNullable(home).filter(known -> found && isNamed(known));
    }

    /**
     * Calls back, once the directory has answered, with whether the cluster's settings still name this home. If they do, all that was written
     * there before this call is older than any move, whose last copy will therefore take it. A node that is cut off can't tell by itself.
     */
    void confirm(Home used, Consumer<Boolean> then) {
        intakes.refreshSettings(current -> {
            if (current || !isNamed(used)) {
                then.accept(isNamed(used));
            } else {
                archiveWorker.complain(
                        "the directory does not answer, so this node can't tell whether the archive has moved");
                loop.schedule(WHILE_SETTLING, () -> confirm(used, then));
            }
        });
    }

    private boolean isNamed(Home used) {
        return used.places().equals(objectStore.places());
    }

    /** Blocks, and throws unless the object store has the label. */
    static String identityIn(ObjectStore objectStore, String id) throws IOException {
        return objectStore.identityOf(pathOf(require(objectStore, id)));
    }

    /** A folder with an id for its name counts even if its label has been lost. */
    static List<String> idsIn(ObjectStore objectStore) throws IOException {
        return objectStore.children("").stream()
                .filter(name -> name.matches("[0-9a-f]{16}"))
                .sorted()
                .toList();
    }

    /** Calls back with the cluster's label, or with nothing if its shard doesn't answer. */
    static void read(Intakes intakes, boolean evenIfClosed, Consumer<Optional<Label>> then) {
        intakes.ask(
                KEEPER,
                ArchiveRequest.newBuilder().setReadLabel(true).setEvenIfClosed(evenIfClosed),
                reply -> then.accept(reply.map(known -> known.getChore().getLabel())));
    }

    private void look() {
        if (objectStore.places().archive().equals(StoreAddress.NONE)) {
            found = false;
            loop.schedule(PERIOD, this::look);
            return;
        }
        if (usable().isPresent() && loop.nanoTime() - askedNanos < LABEL_LIFETIME.toNanos()) {
            check();
            return;
        }
        askedNanos = loop.nanoTime();
        read(intakes, false, reply -> {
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
        MovableStore.Places places = objectStore.places();
        Optional<String> lineage = intakes.lineageOf(KEEPER);

        archiveWorker.run(
                () -> {
                    ObjectStore store = objectStore.at(places);
                    if (known.getSettled()) {
                        Label here = Home.labelAt(store, places.archive().plainEndpoint(), known);
                        lineage.ifPresent(owner -> Owners.recordIfWritable(store, here.getId(), owner));
                        return new Home(places, store, here);
                    }
                    String id = mayWrite && !has(store, known.getId())
                            ? write(store, fresh)
                            : require(store, known.getId());
                    if (lineage.isPresent()) {
                        Owners.record(store, id, lineage.get());
                    }
                    return new Home(places, store, sighting.setId(id).build());
                },
                seen -> {
                    found = known.getSettled()
                            && seen.map(Home::label).filter(known::equals).isPresent();
                    if (found) {
                        settleIn(seen.orElseThrow());
                    }
                    if (seen.isEmpty() || found) {
                        loop.schedule(PERIOD, this::look);
                    } else {
                        report(seen.get().label());
                    }
                });
    }

    private void settleIn(Home next) {
        if (home != null && home.isLeftFor(next)) {
            Home old = home;
            departures.attempt(() -> old.markLeftFor(next), _ -> {});
        }
        home = next;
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

    private static String require(ObjectStore objectStore, String id) throws IOException {
        if (!has(objectStore, id)) {
            throw new IOException(
                    ("%s has no %s. It is not mounted, is another cluster's archive, or is not the place that"
                                    + " the other nodes use")
                            .formatted(objectStore, pathOf(id)));
        }
        return id;
    }

    private static String write(ObjectStore objectStore, String id) throws IOException {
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

    static String pathOf(String id) {
        return id + "/label";
    }

    private static byte[] textOf(String id) {
        return ("Larkspur archive, format 1, " + id + "\n").getBytes(UTF_8);
    }
}
