package larkspur.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a log entry: a version, and then each effect's kind, key and value. The kind is a byte: 1 inserts, 2 puts, 3 deletes and
 * 4 deletes a range. The key and the value each follow their length, as a varint.
 */
public final class Effects {
    private Effects() {}

    public static ByteString encode(List<Effect> effects) {
        EffectBuffer buffer = new EffectBuffer();
        effects.forEach(effect -> buffer.add(effect.kind(), effect.key().toByteString(), effect.value()));
        return buffer.toEntry();
    }

    public static List<Effect> decode(ByteString entry) {
        List<Effect> effects = new ArrayList<>();
        for (EffectReader reader = new EffectBuffer().load(entry); reader.next(); ) {
            effects.add(reader.effect());
        }
        return effects;
    }

    /** An entry that is one put and nothing else. */
    public static ByteString putOf(Key key, ByteString value) {
        return encode(List.of(new Effect(Effect.Kind.PUT, key, value)));
    }

    /** The value, if the entry is {@link #putOf} this key. Nearly any other entry is told from it by its first bytes. */
    public static @Nullable ByteString soleValue(ByteString entry, Key key) {
        int keyAt = 2 + CodedOutputStream.computeUInt32SizeNoTag(key.bytes().length);
        if (entry.size() <= keyAt
                || entry.byteAt(1) != Effect.Kind.PUT.number
                || entry.byteAt(keyAt) != key.bytes()[0]) {
            return null;
        }
        List<Effect> effects = decode(entry);
        return effects.size() == 1 && effects.getFirst().key().equals(key)
                ? effects.getFirst().value()
                : null;
    }
}
