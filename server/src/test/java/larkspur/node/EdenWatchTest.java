package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EdenWatchTest {
    @Test
    void aCollectionIsNearOnlyCloseToTheMostThatEverFitted() {
        EdenWatch watch = new EdenWatch();
        // The collection after 300 came early, as one does for a large array.
        LongStream readings = LongStream.of(500, 1000, 10, 300, 20, 290, 800, 900, 30);

        assertThat(readings.filter(watch::isNearlyFull)).containsExactly(900L);
    }
}
