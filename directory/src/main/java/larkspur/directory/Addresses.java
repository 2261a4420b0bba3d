package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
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
    private final Atlas atlas;
    private final Map<Integer, Claim> claims = new HashMap<>();

    Addresses(Loop loop, Atlas atlas) {
        this.loop = loop;
        this.atlas = atlas;
    }

    /** As HOST:PORT, or null for a node that the map doesn't have. */
    @Nullable
    String of(int node) {
        forgetOld();
        Claim claim = claims.get(node);
        return claim != null ? claim.peer : listed(node);
    }

    void hear(int node, String peer) {
        if (peer.equals(listed(node))) {
            claims.remove(node);
        } else if (listed(node) != null) {
            claims.put(node, new Claim(peer, loop.nanoTime(), true));
        }
    }

    void hearOf(Map<Integer, String> moved) {
        forgetOld();
        moved.forEach((node, peer) ->
                claims.merge(node, new Claim(peer, loop.nanoTime(), false), (old, told) -> old.firstHand ? old : told));
    }

    Map<Integer, String> toPassOn() {
        forgetOld();
        return claims.entrySet().stream()
                .filter(entry -> entry.getValue().firstHand)
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().peer));
    }

    private @Nullable String listed(int node) {
        return node >= 0 && node < atlas.seats().size()
                ? atlas.seats().get(node).getProfile().getPeer()
                : null;
    }

    private void forgetOld() {
        claims.values().removeIf(claim -> loop.nanoTime() - claim.atNanos > LIFE.toNanos());
    }
}
