package larkspur.engine.fence;

import java.util.HexFormat;
import java.util.random.RandomGenerator;
import larkspur.platform.ShardMap;
import larkspur.platform.ShardRange;
import larkspur.replication.GroupId;

/**
 * How a shard is named at the providers: {@code LINEAGE/s7/GROUP/REGION} for a founding shard, and {@code LINEAGE/s7/31.RANDOM/GROUP/REGION} for
 * one that descends from it. So one prefix finds the whole family, also those of it that a restore has forgotten.
 */
public record CallerNames(String lineage, ShardRange range) {
    static String draw(int shard, RandomGenerator random) {
        return shard + "." + HexFormat.of().toHexDigits(random.nextInt());
    }

    public String familyPrefix() {
        return familyPrefix(lineage, range.root());
    }

    public static String familyPrefix(String lineage, int foundingShard) {
        return lineage + "/s" + foundingShard + "/";
    }

    public static String lineageIn(String caller) {
        return caller.substring(0, caller.indexOf('/'));
    }

    /** @param name see {@link StoredFence#getName} */
    String of(String name, GroupId group, Region region) {
        return of(name, group, region.name());
    }

    String of(String name, GroupId group, String region) {
        return familyPrefix() + (name.isEmpty() ? "" : name + "/") + group.name() + "/" + region;
    }

    /** The name that this caller's group has at the region. */
    public static String at(Region region, String caller) {
        return caller.substring(0, caller.lastIndexOf('/') + 1) + region.name();
    }

    /** Whether a caller of the family is this shard, or one that was split off from its present buckets in another history. */
    public boolean isOwnOrDescendant(String caller) {
        return range.contains(firstRangeOf(caller).first());
    }

    /** Whether a caller of the family once owned this shard's buckets. */
    public boolean isAncestor(String caller) {
        return !isOwnOrDescendant(caller) && firstRangeOf(caller).contains(range.first());
    }

    /** Whether a caller of the family has the number of the shard that this one was split off from. */
    public boolean isParent(String caller) {
        return isAncestor(caller)
                && shardOf(caller)
                        == new ShardMap(range.founded(), range.shard())
                                .nextToSplit()
                                .shard();
    }

    /** The number of the shard that a caller of the family is. */
    public int shardOf(String caller) {
        String part = caller.substring(familyPrefix().length()).split("/", 2)[0];
        return part.contains(".") ? Integer.parseInt(part, 0, part.indexOf('.'), 10) : range.root();
    }

    private ShardRange firstRangeOf(String caller) {
        return ShardRange.ofNew(range.founded(), shardOf(caller));
    }
}
