package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import larkspur.replication.GroupId;
import org.junit.jupiter.api.Test;

class HotGroupsTest {
    private final List<GroupId> groups = IntStream.range(0, 24)
            .mapToObj(shard -> new GroupId("orders", shard))
            .toList();
    private final HotGroups hot = new HotGroups();

    @Test
    void aWeightChangesOnlyWhenTheLoadDoublesOrHasCooledWell() {
        assertThat(IntStream.of(300, 450, 700, 900, 500, 250, 150).map(kib -> weightAt(kib, 100)))
                .containsExactly(1, 4, 4, 8, 8, 8, 1);
    }

    @Test
    void nothingIsHotInAQuietCluster() {
        assertThat(weightAt(100, 0)).isOne();
    }

    private int weightAt(long kibPerSecond, long othersKibPerSecond) {
        groups.forEach(group -> hot.hear(group, 1024 * (group.shard() == 0 ? kibPerSecond : othersKibPerSecond)));
        hot.review(groups);
        return hot.weights().getOrDefault(groups.getFirst(), 1);
    }
}
