package larkspur.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.regex.Pattern;
import larkspur.intake.v1.Label;

/**
 * The place that a node has found to be the cluster's archive, and not a copy of it. A piece of work keeps to one home from its first read to
 * its last deletion, whatever the settings name meanwhile.
 */
record Home(MovableStore.Places places, ObjectStore store, Label label) {
    private static final int LONGEST_NOTE = 4096;
    private static final Pattern LOST_INDEX = Pattern.compile("/index/\\S+ is (missing|damaged)");

    /**
     * Blocks, and returns the label with this store as its home. Throws if that takes an announcement, and the store has none.
     *
     * @param endpoint empty for a folder
     */
    static Label labelAt(ObjectStore store, String endpoint, Label known) throws IOException {
        String identity = Labels.identityIn(store, known.getId());
        if (known.getHomes() == 0
                || note(store, announcementOf(known, identity)).isPresent()) {
            store.sync(Labels.pathOf(known.getId()));
            return known.toBuilder()
                    .setHome(identity)
                    .setEndpoint(endpoint)
                    .setHomes(known.getHomes() + 1)
                    .build();
        }
        if (!identity.equals(known.getHome())) {
            throw notHome(store, known, identity, "Mount the archive there");
        }
        if (!endpoint.isEmpty() && !known.getEndpoint().isEmpty() && !endpoint.equals(known.getEndpoint())) {
            throw notHome(store, known, identity, "The archive is at the archive-endpoint " + known.getEndpoint());
        }
        Optional<String> successor = note(store, departureOf(known));
        if (successor.isPresent()) {
            throw notHome(
                    store,
                    known,
                    identity,
                    "The archive has moved to %s, so name that in the settings".formatted(successor.get()));
        }
        return endpoint.isEmpty()
                ? known
                : known.toBuilder().setEndpoint(endpoint).build();
    }

    StoreAddress address() {
        return places.archive();
    }

    String id() {
        return label.getId();
    }

    /** Blocks, and throws unless the store is still the home. A folder may be unmounted, or another mounted, at any moment. */
    void require() throws IOException {
        String identity = Labels.identityIn(store, id());
        if (!identity.equals(label.getHome())) {
            throw notHome(store, label, identity, "Mount the archive there");
        }
        if (store instanceof MirroredStore mirrored) {
            mirrored.second().requireMounted().run();
        }
    }

    /** See {@link FileRepair#mend}. */
    FileRepair.Version mend(ShardFiles files, ByteString file) throws IOException {
        return new FileRepair(this::require).mend(files, file);
    }

    /** The same for a caller that reads the file itself, so nothing is read where there is no second copy to compare with. */
    void mendIfMirrored(ShardFiles files, ByteString file) throws IOException {
        if (places.hasSecondCopies()) {
            var _ = mend(files, file);
        }
    }

    /** Blocks. It checks on both sides of the work, since a folder that is unmounted would seem to have no files. */
    <T> T within(StoreWorker.Work<T> work) throws IOException {
        require();
        T result = work.run();
        require();
        return result;
    }

    /** The id of a shard's files: the one that it has archived under, if any. A restore that takes shard 0 further back gives the cluster a new one. */
    String idFor(String archive) {
        return archive.isEmpty() ? id() : archive;
    }

    ShardFiles orders(String archive, int folder) {
        return ShardFiles.orders(store, idFor(archive), folder);
    }

    ShardFiles indexes(String archive, int folder) {
        return ShardFiles.indexes(store, idFor(archive), folder);
    }

    /**
     * A copy that is put back into the same bucket needs no announcement to pass for the home, but does for archiving to go on without an index.
     *
     * @param lacking what the check after an announcement has to say, since another announcement would not help
     */
    String withAdvice(String trouble, Optional<String> lacking) {
        return LOST_INDEX.matcher(trouble).find()
                ? lacking.orElse(
                        "%s. Put it back. If no copy has it, create the empty file %s to have archiving go on without it"
                                .formatted(trouble, announcementOf(label, label.getHome())))
                : trouble;
    }

    /** Whether this place can still be reached, and is no longer the archive. */
    boolean isLeftFor(Home next) {
        return next.label.getHomes() > label.getHomes()
                && !(address().place().equals(next.address().place())
                        && address().plainEndpoint().equals(next.address().plainEndpoint()));
    }

    /** Blocks. A restore brings back the settings and the label of before the move, so only the old place itself can tell of it. */
    void markLeftFor(Home next) throws IOException {
        if (note(store, departureOf(label)).isEmpty()) {
            require();
            String at = next.label.getEndpoint().isEmpty() ? "" : " at " + next.label.getEndpoint();
            store.put(departureOf(label), (next.address().place() + at).getBytes(UTF_8));
        }
    }

    private static IOException notHome(ObjectStore store, Label known, String identity, String advice) {
        return new IOException(
                ("%s is a copy of the archive. %s. If this copy is to be the archive, and every node sees"
                                + " it with all its files, create the empty file %s in it")
                        .formatted(store, advice, announcementOf(known, identity)));
    }

    /** It names the place, so that it announces no copy of that place, and the move, so that it announces no later return. */
    private static String announcementOf(Label known, String identity) {
        return "%s/move-%s-to-%s".formatted(known.getId(), known.getHomes(), identity);
    }

    private static String departureOf(Label known) {
        return "%s/move-%s-from-%s".formatted(known.getId(), known.getHomes(), known.getHome());
    }

    private static Optional<String> note(ObjectStore store, String name) throws IOException {
        try {
            return Optional.of(new String(store.read(name, 0, LONGEST_NOTE), UTF_8));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }
}
