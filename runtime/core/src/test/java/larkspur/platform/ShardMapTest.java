package larkspur.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardMapTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "1, 7", "3, 5", "24, 24", "24, 25", "24, 2000", "7, 57344"})
    void everyBucketHasOneOwnerAndThePartsOfALimitAddUp(int founded, int count) {
        ShardMap map = new ShardMap(founded, count);
        List<ShardRange> ranges =
                IntStream.range(0, count).mapToObj(map::rangeOf).toList();

        assertThat(ranges).allMatch(range -> range.size() > 0);
        assertThat(ranges.stream().mapToInt(ShardRange::size).sum()).isEqualTo(Buckets.COUNT);
        assertThat(IntStream.range(0, Buckets.COUNT))
                .allMatch(bucket -> ranges.get(map.shardOf(bucket)).contains(bucket));
        assertThat(ranges.stream().mapToLong(range -> range.partOf(1_000_003)).sum())
                .isEqualTo(1_000_003);
    }

    @Test
    void aSplitMovesOnlyTheUpperHalfOfOneShard() {
        for (int count = 3; count < 30; count++) {
            ShardMap before = new ShardMap(3, count);
            ShardMap after = new ShardMap(3, count + 1);
            ShardRange child = before.nextToSplit().upperHalf();

            assertThat(child.shard()).isEqualTo(count);
            assertThat(IntStream.range(0, Buckets.COUNT))
                    .allMatch(bucket ->
                            after.shardOf(bucket) == (child.contains(bucket) ? child.shard() : before.shardOf(bucket)));
        }
    }
}
