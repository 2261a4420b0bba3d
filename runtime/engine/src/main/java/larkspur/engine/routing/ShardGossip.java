package larkspur.engine.routing;

import com.google.protobuf.StringValue;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import larkspur.engine.transactions.NodeContext;
import larkspur.platform.Network.Topic;

/**
 * What the nodes of each shard say on one topic. A node repeats its word to itself and to those that it shares a shard with, for as
 * long as it has one. One that has stopped says nothing, and its word is soon forgotten.
 */
public final class ShardGossip {
    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final Duration REMEMBERED = Duration.ofSeconds(2);

    private record Word(String text, long heardNanos) {}

    private final NodeContext world;
    private final Topic topic;
    private final Supplier<List<Integer>> listeners;
    private final IntFunction<List<Integer>> nodesOfShard;
    private final Supplier<Optional<String>> own;
    private final Map<Integer, Word> words = new HashMap<>();

    /** @param listeners see {@link Placement#nodesSharingShardsWith} */
    public ShardGossip(
            NodeContext world,
            Topic topic,
            Supplier<List<Integer>> listeners,
            IntFunction<List<Integer>> nodesOfShard,
            Supplier<Optional<String>> own) {
        this.world = world;
        this.topic = topic;
        this.listeners = listeners;
        this.nodesOfShard = nodesOfShard;
        this.own = own;
        world.network()
                .listen(
                        topic,
                        (from, bytes) -> words.put(
                                from,
                                new Word(
                                        StringValue.parseFrom(bytes).getValue(),
                                        world.loop().nanoTime())));
        world.loop().execute(this::repeat);
    }

    /** One word for each of the shard's nodes that says anything. */
    public List<String> heardOf(int shard) {
        return words.isEmpty()
                ? List.of()
                : nodesOfShard.apply(shard).stream()
                        .map(words::get)
                        .filter(Objects::nonNull)
                        .map(Word::text)
                        .toList();
    }

    /** Whether that is the node's word. */
    public boolean says(int node, String text) {
        Word word = words.get(node);
        return word != null && word.text.equals(text);
    }

    /** Whether no node of any shard says anything else. */
    public boolean allSay(String text) {
        for (Word word : words.values()) {
            if (!word.text.equals(text)) {
                return false;
            }
        }
        return true;
    }

    private void repeat() {
        long now = world.loop().nanoTime();
        words.values().removeIf(word -> now - word.heardNanos > REMEMBERED.toNanos());
        own.get()
                .map(StringValue::of)
                .ifPresent(
                        word -> listeners.get().forEach(node -> world.network().send(node, topic, word)));
        world.loop().schedule(PERIOD, this::repeat);
    }
}
