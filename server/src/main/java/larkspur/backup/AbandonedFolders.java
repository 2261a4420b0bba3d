package larkspur.backup;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.platform.ShardRange;
import larkspur.replication.GroupId;

/**
 * The folders of shards whose splits a restore has undone. They have no leader to delete their files, so the group that has their buckets does.
 *
 * @param range that of the group whose folder this is given
 */
record AbandonedFolders(GroupFolder own, ShardRange range) {
    /**
     * Blocks. A restore takes a shard only beside a parent that has split it off. So a chain of an earlier timeline than all that the group
     * still keeps is of no use, and no shard that is split off from now on writes one.
     */
    void deleteBefore(Chain oldestKept) throws IOException {
        Pattern sibling = Pattern.compile(Pattern.quote(own.group().name()) + "-(\\d{1,5})");
        for (String name : own.files().store().children(own.lineage())) {
            Matcher number = sibling.matcher(name);
            int shard = number.matches() ? Integer.parseInt(number.group(1)) : 0;
            if (shard >= range.nextChild()
                    && range.contains(ShardRange.ofNew(range.founded(), shard).first())) {
                deleteBefore(
                        oldestKept,
                        new GroupFolder(
                                own.files(),
                                own.lineage(),
                                new GroupId(own.group().name(), shard)));
            }
        }
    }

    private static void deleteBefore(Chain oldestKept, GroupFolder abandoned) throws IOException {
        for (Chain chain : abandoned.chains()) {
            if (chain.fence().timeline() < oldestKept.fence().timeline()) {
                for (BaseFolder base : chain.bases()) {
                    base.delete();
                }
                chain.deleteSegmentsBefore(chain.lastSegment() + 1);
            }
        }
    }
}
