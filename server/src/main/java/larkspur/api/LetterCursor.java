package larkspur.api;

import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import larkspur.platform.Buckets;
import larkspur.platform.ShardMap;

/**
 * How far a list of dead letters has got. It goes through the shards in the order of their buckets, and through each by that shard's own cursor.
 *
 * @param within shards' cursors, each by the end of the buckets that it was given for. So both halves of a split go on from where their parent was
 */
record LetterCursor(int shard, NavigableMap<Integer, ByteString> within) {
    static LetterCursor parse(String text, ShardMap map) {
        String[] parts = (text.isEmpty() ? "0_" : text).split("_", 2);
        try {
            int shard = Integer.parseInt(parts[0]);
            if (parts.length < 2
                    || shard < 0
                    || shard >= map.mostShards()
                    || (shard >= map.count() && !parts[1].contains("."))) {
                throw Problem.badCursor();
            }
            NavigableMap<Integer, ByteString> within = new TreeMap<>();
            String[] words = parts[1].split("\\.", -1);
            for (int place = 0; place < words.length; place += 2) {
                int end = place + 1 < words.length
                        ? Integer.parseInt(words[place + 1])
                        : map.rangeOf(shard).end();
                within.put(end, ByteString.copyFrom(Base64.getUrlDecoder().decode(words[place])));
            }
            if (shard >= map.count()) {
                throw Problem.unavailable("This node has yet to hear of shard " + shard + ".");
            }
            return new LetterCursor(shard, within);
        } catch (IllegalArgumentException e) {
            throw Problem.badCursor();
        }
    }

    ByteString inShard() {
        return within.isEmpty() ? ByteString.EMPTY : within.firstEntry().getValue();
    }

    LetterCursor movedTo(ByteString inShard, ShardMap map) {
        int end = map.rangeOf(shard).end();
        NavigableMap<Integer, ByteString> next = new TreeMap<>(within.tailMap(end, false));
        next.put(end, inShard);
        return new LetterCursor(shard, next);
    }

    /** Empty after the last shard. */
    Optional<LetterCursor> nextShard(ShardMap map) {
        int end = map.rangeOf(shard).end();
        return end == Buckets.COUNT
                ? Optional.empty()
                : Optional.of(new LetterCursor(map.shardOf(end), new TreeMap<>(within.tailMap(end, false))));
    }

    String text(ShardMap map) {
        return movedTo(inShard(), map).within.entrySet().stream()
                .map(each -> Base64.getUrlEncoder()
                                .withoutPadding()
                                .encodeToString(each.getValue().toByteArray()) + "." + each.getKey())
                .collect(Collectors.joining(".", shard + "_", ""));
    }
}
