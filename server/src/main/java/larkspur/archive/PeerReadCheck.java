package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.archive.v1.Sighting;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Network.Topic;

/**
 * Has a second node find what this one has written. A clone of the archive's disk, as in a machine's image, passes for its
 * home, and orders that went there would be on one machine alone. Two nodes may share such a clone, so no other may find the file missing.
 */
final class PeerReadCheck {
    private static final Duration PERIOD = Duration.ofMillis(500);

    /** Each batch that is given up leaves its files behind. */
    private static final int MOST_ASKS = 120;

    /** For so long a node that has said nothing is waited for, although another has found the file. */
    private static final int PATIENT_ASKS = 10;

    /** What the other nodes have said of one index. */
    private static final class Inquiry {
        final Sighting question;
        final Consumer<Boolean> then;
        final Set<Integer> finders = new HashSet<>();
        int asks;

        Inquiry(Sighting question, Consumer<Boolean> then) {
            this.question = question;
            this.then = then;
        }
    }

    private final Loop loop;
    private final Network network;
    private final Intakes intakes;
    private final Labels labels;
    private final StoreWorker archiveWorker;
    private final Map<ByteString, Inquiry> awaited = new HashMap<>();

    /** How often each node has been asked since it last answered. One that is down must not slow every batch. */
    private final Map<Integer, Integer> unanswered = new HashMap<>();

    /** Those whose last answer was that a file is missing. Their silence doesn't take that back. */
    private final Set<Integer> dissenters = new HashSet<>();

    /** Those for which a read is under way. An object store that hangs must not gather more. */
    private final Set<Integer> askers = new HashSet<>();

    PeerReadCheck(Loop loop, Network network, Intakes intakes, Labels labels, StoreWorker archiveWorker) {

        this.loop = loop;
        this.network = network;
        this.intakes = intakes;
        this.labels = labels;
        this.archiveWorker = archiveWorker;
        network.listen(Topic.ARCHIVE, (from, bytes) -> receive(from, Sighting.parseFrom(bytes)));
    }

    /**
     * Calls back once, with whether another of the shard's nodes has found the index, and all that answer have. A shard on one node needs
     * none to.
     */
    void confirm(String archive, int shard, ByteString index, Consumer<Boolean> then) {
        Inquiry inquiry = new Inquiry(
                Sighting.newBuilder()
                        .setArchive(archive)
                        .setShard(shard)
                        .setIndex(index)
                        .build(),
                then);
        awaited.put(index, inquiry);
        ask(inquiry);
    }

    private void ask(Inquiry inquiry) {
        if (!awaited.containsKey(inquiry.question.getIndex())) {
            return;
        }
        boolean confirmed = isConfirmed(inquiry);
        if (confirmed || inquiry.asks++ == MOST_ASKS) {
            finish(inquiry, confirmed);
            return;
        }
        for (int node : others(inquiry)) {
            if (!inquiry.finders.contains(node)) {
                unanswered.merge(node, 1, (asks, _) -> Math.min(asks, PATIENT_ASKS) + 1);
                network.send(node, Topic.ARCHIVE, inquiry.question);
            }
        }
        loop.schedule(PERIOD, () -> ask(inquiry));
    }

    private boolean isConfirmed(Inquiry inquiry) {
        List<Integer> others = others(inquiry);
        return (others.isEmpty() || !inquiry.finders.isEmpty())
                && others.stream().allMatch(node -> inquiry.finders.contains(node) || isPassedOver(node));
    }

    private boolean isPassedOver(int node) {
        return unanswered.getOrDefault(node, 0) > PATIENT_ASKS && !dissenters.contains(node);
    }

    private List<Integer> others(Inquiry inquiry) {
        return intakes.nodesOf(inquiry.question.getShard()).stream()
                .filter(node -> node != intakes.self())
                .toList();
    }

    private void receive(int from, Sighting sighting) {
        if (!sighting.getFound() && !sighting.getMissing()) {
            labels.usable().filter(_ -> askers.add(from)).ifPresent(archive -> lookFor(from, archive, sighting));
            return;
        }
        unanswered.remove(from);
        if (sighting.getMissing()) {
            dissenters.add(from);
        } else {
            dissenters.remove(from);
        }
        Inquiry inquiry = awaited.get(sighting.getIndex());
        if (inquiry != null && sighting.getFound()) {
            inquiry.finders.add(from);
            if (isConfirmed(inquiry)) {
                finish(inquiry, true);
            }
        }
    }

    private void lookFor(int asker, Home archive, Sighting question) {
        int folder = intakes.folderOf(question.getShard());
        archiveWorker.run(() -> has(archive, folder, question), seen -> {
            askers.remove(asker);
            if (!seen.orElse(true)) {
                archiveWorker.complain("%s lacks what node %d has written. One of the two sees a copy"
                        .formatted(archive.address(), asker));
            }
            seen.ifPresent(found -> network.send(
                    asker,
                    Topic.ARCHIVE,
                    question.toBuilder().setFound(found).setMissing(!found).build()));
        });
    }

    /** Throws if the object store has lost its label too, as an empty mount point, since that says nothing about the writer's. */
    private boolean has(Home archive, int folder, Sighting question) throws IOException {
        String path = archive.indexes(question.getArchive(), folder).pathOf(question.getIndex());
        try {
            return archive.store().copies().getFirst().read(path, 0, 1).length > 0;
        } catch (NoSuchFileException _) {
            archive.require();
            return false;
        }
    }

    private void finish(Inquiry inquiry, boolean found) {
        awaited.remove(inquiry.question.getIndex());
        inquiry.then.accept(found);
    }
}
