package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import larkspur.directory.v1.Heartbeat;
import larkspur.platform.ShardMap;
import org.junit.jupiter.api.Test;

/** Three nodes lead six shards, which get 2,000 requests a second each, but for shard 4. */
class HotShardsTest {
    private static final int HOT = 4;

    private final HotShards hot = new HotShards();
    private final long[][] counts = new long[6][2];
    private ShardMap shards = ShardMap.unsplit(6);
    private float busyShare = 0.9f;
    private int nodes = 3;
    private long now;

    @Test
    void aShardThatStaysHotIsSplitWithThoseBeforeIt() {
        assertThat(after(5, 5000, 5000)).isEmpty();
        assertThat(after(3, 5000, 5000)).hasValue(11);
    }

    @Test
    void aCoolSecondBeginsTheWaitAnew() {
        var _ = after(5, 5000, 5000);
        var _ = after(1, 1000, 1000);
        assertThat(after(4, 5000, 5000)).isEmpty();
    }

    @Test
    void whatWasCountedBeforeASplitAsksForNoSecond() {
        var _ = after(8, 5000, 5000);
        shards = new ShardMap(6, 11);
        assertThat(after(4, 5000, 5000)).isEmpty();
    }

    @Test
    void oneHotCustomerSplitsNothing() {
        assertThat(after(60, 9000, 1000)).isEmpty();
    }

    @Test
    void aShardWithLessThanOneNodesPartOfTheRequestsIsLeftToMovingLeads() {
        nodes = 2;
        assertThat(after(60, 4000, 4000)).isEmpty();
        nodes = 3;
        assertThat(after(1, 4000, 4000)).hasValue(11);
    }

    @Test
    void aLeaderThatCopesSplitsNothing() {
        busyShare = 0.6f;
        assertThat(after(60, 5000, 5000)).isEmpty();
    }

    @Test
    void busyNodesWhoseShardsDifferOnlyInSizeSplitNothing() {
        assertThat(after(60, 2200, 2200)).isEmpty();
    }

    @Test
    void nodesThatHaveManyShardsGetNoMore() {
        shards = new ShardMap(6, 48);
        assertThat(after(60, 5000, 5000)).isEmpty();
        nodes = 4;
        assertThat(after(1, 5000, 5000)).hasValue(53);
    }

    @Test
    void aLargeClusterIsNotDoubledForOneShard() {
        nodes = 96;
        shards = new ShardMap(6, 53);
        assertThat(after(60, 5000, 5000)).isEmpty();
        shards = new ShardMap(6, 85);
        assertThat(after(60, 5000, 5000)).hasValue(101);
    }

    private OptionalInt after(int seconds, int lowerEachSecond, int upperEachSecond) {
        for (int second = 0; second < seconds; second++) {
            now += 1_000_000_000;
            var _ = hot.wanted(shards, nodes);
            for (int shard = 0; shard < counts.length; shard++) {
                counts[shard][0] += shard == HOT ? lowerEachSecond : 1000;
                counts[shard][1] += shard == HOT ? upperEachSecond : 1000;
                Heartbeat.Builder heartbeat = Heartbeat.newBuilder().setBusyShare(busyShare);
                heartbeat
                        .addRequestsBuilder()
                        .setShard(shard)
                        .setLowerHalf(counts[shard][0])
                        .setUpperHalf(counts[shard][1]);
                hot.hear(shard % 3, heartbeat.build(), now);
            }
        }
        return hot.wanted(shards, nodes);
    }
}
