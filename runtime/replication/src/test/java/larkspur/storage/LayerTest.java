package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerTest {
    /** Keys made of these are often each other's prefixes, and differ in the sign of a byte. */
    private static final byte[] DIGITS = {0, 1, 127, -128, -1};

    @ParameterizedTest
    @ValueSource(ints = {4, 60, 5000})
    void behavesLikeASortedMap(int count) {
        Random random = new Random(count);
        List<Key> keys = Stream.generate(() -> randomKey(random)).limit(count).toList();
        Layer layer = new Layer();
        Map<Key, Effect> model = new TreeMap<>();
        for (int step = 0; step < 100_000; step++) {
            Key key = keys.get(random.nextInt(count));
            assertThat(layer.get(KeyView.of(key), _ -> null))
                    .isEqualTo(model.containsKey(key) ? model.get(key).value() : null);
            if (random.nextInt(15_000) == 0) {
                model.clear();
                layer.clear();
            } else if (random.nextInt(3) == 0) {
                model.remove(key);
                layer.forget(key, null);
            } else {
                byte[] value = new byte[random.nextInt(random.nextInt(100) == 0 ? 50_000 : 300)];
                random.nextBytes(value);
                Effect effect = new Effect(Effect.Kind.PUT, key, ByteString.copyFrom(value));
                EffectReader reader = new EffectBuffer().only(effect);
                model.put(key, effect);
                layer.put(reader, null);
            }
        }
        List<Effect> written = new ArrayList<>();
        layer.effects().forEach(row -> written.add(row.effect()));
        assertThat(written).containsExactlyElementsOf(model.values());
        keys.forEach(key -> layer.forget(key, null));
        assertThat(layer.heapBytes()).isZero();
    }

    private static Key randomKey(Random random) {
        byte[] bytes = new byte[1 + random.nextInt(random.nextInt(10) == 0 ? 300 : 12)];
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = DIGITS[random.nextInt(DIGITS.length)];
        }
        return new Key(bytes);
    }
}
