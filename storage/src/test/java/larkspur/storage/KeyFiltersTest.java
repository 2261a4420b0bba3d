package larkspur.storage;

import static larkspur.storage.Fixtures.key;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyFiltersTest {
    private final KeyFilters filters = new KeyFilters();

    private static Stream<Key> keys(String stem, int count) {
        return IntStream.range(0, count).mapToObj(number -> key(stem + number));
    }

    @Test
    void rulesOutMostAbsentKeysOfATableThatIsOftenMissed() {
        keys("k-absent", KeyFilters.MISSES_BEFORE_BUILDING).forEach(filters::missed);
        filters.missed(key("other"));
        filters.build(_ -> keys("k-built", 100_000).mapToInt(Key::hashCode));
        keys("k-added", 100_000).forEach(filters::add);

        assertThat(keys("k-built", 100_000)).noneMatch(filters::rulesOut);
        assertThat(keys("k-added", 100_000)).noneMatch(filters::rulesOut);
        assertThat(keys("k-absent", 100_000).filter(filters::rulesOut).count()).isGreaterThan(99_000);
        assertThat(keys("other", 100)).noneMatch(filters::rulesOut);
    }

    @Test
    void aTableThatIsTooLargeHasNoFilter() {
        keys("k", KeyFilters.MISSES_BEFORE_BUILDING).forEach(filters::missed);
        filters.build(_ -> IntStream.generate(() -> 0));
        assertThat(keys("k", 100)).noneMatch(filters::rulesOut);
    }
}
