package larkspur.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;

/** The bytes of a log entry: a version, and then each effect's kind, key and value. */
public final class Effects {
    private static final byte VERSION = 1;
    private static final List<Effect.Kind> KINDS = List.of(Effect.Kind.values());

    private Effects() {}

    public static ByteString encode(List<Effect> effects) {
        int size = 1;
        for (Effect effect : effects) {
            size += 1
                    + CodedOutputStream.computeByteArraySizeNoTag(effect.key().bytes())
                    + CodedOutputStream.computeBytesSizeNoTag(effect.value());
        }
        byte[] bytes = new byte[size];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        try {
            out.write(VERSION);
            for (Effect effect : effects) {
                out.write(effect.kind().number);
                out.writeByteArrayNoTag(effect.key().bytes());
                out.writeBytesNoTag(effect.value());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Keys and values are copied out, so that a row that lives long does not keep its whole entry in the heap. */
    public static List<Effect> decode(ByteString entry) {
        CodedInputStream in = entry.newCodedInput();
        try {
            Versions.require("log entry", in.readRawByte(), VERSION);
            List<Effect> effects = new ArrayList<>();
            while (!in.isAtEnd()) {
                effects.add(new Effect(kind(in.readRawByte()), new Key(in.readByteArray()), in.readBytes()));
            }
            return effects;
        } catch (IOException e) {
            throw new StorageFailure("Could not read a log entry", e);
        }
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

    private static Effect.Kind kind(byte number) {
        for (Effect.Kind kind : KINDS) {
            if (kind.number == number) {
                return kind;
            }
        }
        throw new StorageFailure("A log entry holds an effect of the unknown kind " + number);
    }
}
