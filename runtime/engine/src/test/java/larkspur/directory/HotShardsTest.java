package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.OptionalInt;
import larkspur.directory.v1.Heartbeat;
import larkspur.platform.ShardMap;
import org.junit.jupiter.api.Test;

/** Three nodes lead six shards, which get 2,000 requests a second each, but for shard 4. */
class HotShardsTest {
    private static final int HOT = 4;

    private final Traffic traffic = new Traffic();
    private final HotShards hot = new HotShards(traffic);
    private final long[][] counts = new long[6][3];
    private ShardMap shards = ShardMap.unsplit(6);
    private float busyShare = 0.9f;
    private float othersBusyShare = 0.4f;
    private int nodes = 3;
    private int refusedByOthers;
    private int refusedByHot;
    private long now;

    @Test
    void aShardThatStaysHotIsSplitWithThoseBeforeIt() {
        assertThat(after(33, 5000, 5000)).isEmpty();
        assertThat(after(3, 5000, 5000)).hasValue(11);
    }

    @Test
    void spellsOfHeatWithCoolSecondsBetweenThemSplitNothing() {
        for (int spell = 0; spell < 20; spell++) {
            assertThat(after(20, 5000, 5000)).isEmpty();
            assertThat(after(5, 1000, 1000)).isEmpty();
        }
    }

    @Test
    void oneCoolSecondOnlyDelaysTheSplit() {
        var _ = after(30, 5000, 5000);
        var _ = after(1, 1000, 1000);
        assertThat(after(12, 5000, 5000)).hasValue(11);
    }

    @Test
    void nothingIsSplitWhileTheOtherNodesAreFullToo() {
        othersBusyShare = 0.9f;
        assertThat(after(120, 5000, 5000)).isEmpty();
    }

    @Test
    void norWhileTheyShedThoughTheySleepInBetween() {
        refusedByOthers = 1000;
        assertThat(after(120, 5000, 5000)).isEmpty();
    }

    @Test
    void theRetriesThatASlowNodeRefusesAreNoHeat() {
        refusedByHot = 9000;
        assertThat(after(120, 5000, 5000)).isEmpty();
    }

    @Test
    void aSecondSplitWaitsForAMinuteAndThenForHeatOfItsOwn() {
        var _ = after(40, 5000, 5000);
        shards = new ShardMap(6, 11);
        assertThat(after(90, 5000, 5000)).isEmpty();
        assertThat(after(10, 5000, 5000)).hasValue(17);
    }

    @Test
    void oneHotCustomerSplitsNothing() {
        assertThat(after(160, 9000, 1000)).isEmpty();
    }

    @Test
    void aShardWithLessThanOneNodesPartOfTheRequestsIsLeftToMovingLeads() {
        nodes = 2;
        assertThat(after(160, 4500, 4500)).isEmpty();
        nodes = 3;
        assertThat(after(40, 4500, 4500)).hasValue(11);
    }

    @Test
    void aLeaderThatCopesSplitsNothing() {
        busyShare = 0.6f;
        assertThat(after(160, 5000, 5000)).isEmpty();
    }

    @Test
    void busyNodesWhoseShardsDifferOnlyInSizeSplitNothing() {
        assertThat(after(160, 2200, 2200)).isEmpty();
    }

    @Test
    void nodesThatHaveManyShardsGetNoMore() {
        shards = new ShardMap(6, 48);
        assertThat(after(160, 5000, 5000)).isEmpty();
        nodes = 4;
        assertThat(after(1, 5000, 5000)).hasValue(53);
    }

    @Test
    void aLargeClusterIsNotDoubledForOneShard() {
        nodes = 96;
        shards = new ShardMap(6, 53);
        assertThat(after(160, 5000, 5000)).isEmpty();
        shards = new ShardMap(6, 85);
        assertThat(after(160, 5000, 5000)).hasValue(101);
    }

    private OptionalInt after(int seconds, int lowerEachSecond, int upperEachSecond) {
        OptionalInt wanted = OptionalInt.empty();
        for (int second = 0; second < seconds; second++) {
            now += 1_000_000_000;
            for (int shard = 0; shard < counts.length; shard++) {
                counts[shard][0] += shard == HOT ? lowerEachSecond : 1000;
                counts[shard][1] += shard == HOT ? upperEachSecond : 1000;
                counts[shard][2] += shard == HOT ? refusedByHot : refusedByOthers;
                Heartbeat.Builder heartbeat =
                        Heartbeat.newBuilder().setBusyShare(shard % 3 == HOT % 3 ? busyShare : othersBusyShare);
                heartbeat
                        .addRequestsBuilder()
                        .setShard(shard)
                        .setLowerHalf(counts[shard][0])
                        .setUpperHalf(counts[shard][1])
                        .setRefused(counts[shard][2]);
                traffic.hear(shard % 3, heartbeat.build(), now);
            }
            wanted = hot.review(shards, nodes, Duration.ofSeconds(1));
        }
        return wanted;
    }
}
