package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Where nodes are reached. The map says so, but only a working directory can change it, and the directory's own nodes may all
 * have moved. So what a node says of itself counts for a while, and is passed on once.
 */
final class Addresses {
    private static final Duration LIFE = Duration.ofSeconds(30);

    private record Claim(String peer, long atNanos, boolean firstHand) {}

    private final Loop loop;
    private final ClusterMap clusterMap;
    private final Map<Integer, Claim> claims = new HashMap<>();
    /** When each founder last said itself that it is where the map has it. */
    private final Map<Integer, Claim> founders = new HashMap<>();

    Addresses(Loop loop, ClusterMap clusterMap) {
        this.loop = loop;
        this.clusterMap = clusterMap;
    }

    /** As HOST:PORT, or null for a node that the map doesn't have. */
    @Nullable
    String of(int node) {
        forgetOld();
        Claim claim = claims.get(node);
        return claim != null ? claim.peer : listed(node);
    }

    /** The founders of which either the map or the settings have an old URL. */
    List<Integer> sought() {
        return IntStream.range(0, clusterMap.founding().founders().size())
                .filter(this::isSought)
                .boxed()
                .toList();
    }

    /**
     * Where such a founder has lately said that it is, or null. The map alone won't do: in a backup that was restored elsewhere it
     * leads to the original's machines.
     */
    @Nullable
    String ofSought(int founder) {
        if (!isSought(founder)) {
            return null;
        }
        forgetOld();
        Claim claim = claims.getOrDefault(founder, founders.get(founder));
        return claim == null ? null : claim.peer;
    }

    private boolean isSought(int founder) {
        return !clusterMap
                .seats()
                .get(founder)
                .getProfile()
                .getUrl()
                .equals(clusterMap.founding().founders().get(founder).getUrl());
    }

    void hear(int node, String peer) {
        if (peer.equals(listed(node))) {
            claims.remove(node);
            if (node < clusterMap.founding().founders().size()) {
                founders.put(node, new Claim(peer, loop.nanoTime(), true));
            }
        } else if (listed(node) != null) {
            claims.put(node, new Claim(peer, loop.nanoTime(), true));
        }
    }

    void hearOf(Map<Integer, String> moved) {
        forgetOld();
        moved.forEach((node, peer) ->
                claims.merge(node, new Claim(peer, loop.nanoTime(), false), (old, told) -> old.firstHand ? old : told));
    }

    Map<Integer, String> toPassOn(List<Integer> sought) {
        forgetOld();
        return Stream.concat(
                        claims.entrySet().stream().filter(entry -> entry.getValue().firstHand),
                        founders.entrySet().stream().filter(entry -> sought.contains(entry.getKey())))
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().peer, (claimed, _) -> claimed));
    }

    private @Nullable String listed(int node) {
        return node >= 0 && node < clusterMap.seats().size()
                ? clusterMap.seats().get(node).getProfile().getPeer()
                : null;
    }

    private void forgetOld() {
        for (Map<Integer, Claim> heard : List.of(claims, founders)) {
            heard.values().removeIf(claim -> loop.nanoTime() - claim.atNanos > LIFE.toNanos());
        }
    }
}
