package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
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

    /** With the largest count, one prefix has too many rows to be sorted for each scan, and the sweep meets it halfway. */
    @ParameterizedTest
    @ValueSource(ints = {4, 600, 6000})
    void sweepsATableThatIsAlsoScannedByPrefix(int count) {
        Random random = new Random(count);
        Layer layer = new Layer();
        RowMap table = layer.table(1);
        for (int round = 0; round < 5; round++) {
            layer.clear();
            NavigableSet<Key> model = new TreeSet<>();
            Key listed = Key.in(1, ByteString.copyFrom(new byte[] {0, 0, 0, 0}));
            assertThat(table.keys(listed, Key.in(1, ByteString.copyFrom(new byte[] {0, 0, 0, 0, 1}))))
                    .isExhausted();
            for (int step = 1; step <= count; step++) {
                Key key = inTableOne(random);
                Key gone = model.ceiling(key);
                if (random.nextInt(8) == 0 && gone != null) {
                    model.remove(gone);
                    layer.forget(gone, null);
                } else {
                    model.add(key);
                    layer.put(new EffectBuffer().only(new Effect(Effect.Kind.PUT, key, ByteString.EMPTY)), null);
                }
                if (random.nextInt(count) < 20 || step == count) {
                    Key from = step == count ? Key.startOf(1) : inTableOne(random);
                    Key to = step == count || random.nextBoolean() ? Key.startOf(2) : inTableOne(random);
                    if (from.isBefore(to)) {
                        assertThat(table.keys(from, to)).toIterable().containsExactlyElementsOf(model.subSet(from, to));
                    }
                }
            }
        }
    }

    private static Key inTableOne(Random random) {
        ByteString rest = randomKey(random).toByteString();
        return Key.in(
                1,
                random.nextInt(5) == 0
                        ? ByteString.copyFrom(new byte[] {127, 0, 0, 1}).concat(rest)
                        : rest);
    }

    private static Key randomKey(Random random) {
        byte[] bytes = new byte[1 + random.nextInt(random.nextInt(10) == 0 ? 300 : 12)];
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = DIGITS[random.nextInt(DIGITS.length)];
        }
        return new Key(bytes);
    }
}
