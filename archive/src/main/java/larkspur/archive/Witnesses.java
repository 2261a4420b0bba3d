package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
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
 * Has a second node find what this one has written. A copy of the archive has its label too, as under a mount point that hides the
 * original, and orders that went there would be on one machine alone.
 */
final class Witnesses {
    private static final Duration PERIOD = Duration.ofMillis(500);

    /** Each batch that is given up leaves its files behind. */
    private static final int MOST_ASKS = 120;

    private final Loop loop;
    private final Network network;
    private final Intakes intakes;
    private final Vault vault;
    private final Labels labels;
    private final Errands errands;
    private final Map<ByteString, Consumer<Boolean>> awaited = new HashMap<>();

    /** Those for which a read is under way. A vault that hangs must not gather more. */
    private final Set<Integer> askers = new HashSet<>();

    Witnesses(Loop loop, Network network, Intakes intakes, Vault vault, Labels labels, Errands errands) {
        this.loop = loop;
        this.network = network;
        this.intakes = intakes;
        this.vault = vault;
        this.labels = labels;
        this.errands = errands;
        network.listen(Topic.ARCHIVE, (from, bytes) -> receive(from, Sighting.parseFrom(bytes)));
    }

    /** Calls back once, with whether another of the shard's nodes has found the index. A shard on one node needs none to. */
    void confirm(int shard, ByteString index, Consumer<Boolean> then) {
        awaited.put(index, then);
        ask(Sighting.newBuilder().setShard(shard).setIndex(index).build(), MOST_ASKS);
    }

    private void ask(Sighting question, int asksLeft) {
        if (!awaited.containsKey(question.getIndex())) {
            return;
        }
        List<Integer> others = intakes.nodesOf(question.getShard()).stream()
                .filter(node -> node != intakes.self())
                .toList();
        if (others.isEmpty() || asksLeft == 0) {
            finish(question, others.isEmpty());
        } else {
            others.forEach(node -> network.send(node, Topic.ARCHIVE, question));
            loop.schedule(PERIOD, () -> ask(question, asksLeft - 1));
        }
    }

    private void receive(int from, Sighting sighting) {
        if (sighting.getFound()) {
            finish(sighting, true);
        } else {
            labels.usable().filter(_ -> askers.add(from)).ifPresent(archive -> lookFor(from, archive, sighting));
        }
    }

    private void lookFor(int asker, String archive, Sighting question) {
        errands.run(() -> has(archive, question), found -> {
            askers.remove(asker);
            if (found.orElse(false)) {
                network.send(
                        asker,
                        Topic.ARCHIVE,
                        question.toBuilder().setFound(true).build());
            }
        });
    }

    private boolean has(String archive, Sighting question) throws IOException {
        String path = Shelf.indexes(vault, archive, question.getShard()).pathOf(question.getIndex());
        return vault.read(path, 0, 1).length > 0;
    }

    private void finish(Sighting sighting, boolean found) {
        Consumer<Boolean> then = awaited.remove(sighting.getIndex());
        if (then != null) {
            then.accept(found);
        }
    }
}
