package larkspur.storage;

import static larkspur.storage.Fixtures.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowMapTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 60, 5000})
    void behavesLikeAHashMap(int keys) {
        Random random = new Random(keys);
        RowMap map = new RowMap();
        Map<Key, Effect> model = new HashMap<>();
        for (int step = 0; step < 100_000; step++) {
            int number = random.nextInt(keys);
            Key key = key("k".repeat(1 + number % 20) + number);
            assertThat(map.get(key)).isEqualTo(model.get(key));
            if (model.containsKey(key) && random.nextBoolean()) {
                model.remove(key);
                map.remove(key);
            } else {
                byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? 5000 : 100)];
                random.nextBytes(value);
                Effect effect = new Effect(Effect.Kind.PUT, key, ByteString.copyFrom(value));
                assertThat(map.put(effect, step)).isEqualTo(model.put(key, effect) == null);
                assertThat(map.hasStamp(key, step)).isTrue();
            }
        }
        assertThat(new HashSet<>(map.effects())).isEqualTo(new HashSet<>(model.values()));
        map.keys().forEach(map::remove);
        assertThat(map.heapBytes()).isZero();
    }
}
