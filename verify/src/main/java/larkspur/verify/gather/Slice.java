package larkspur.verify.gather;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One slice of a {@link Spill}, indexed by key. Records stay bytes until their key is asked for: a whole slice of parsed
 * ones outlives several collections, each of which would copy it.
 */
final class Slice<T extends MessageLite> {
    private final byte[] entries;
    private final Parser<T> parser;
    private final Map<String, List<Integer>> offsets = new HashMap<>();

    Slice(byte[] entries, Parser<T> parser) throws IOException {
        this.entries = entries;
        this.parser = parser;
        CodedInputStream in = CodedInputStream.newInstance(entries);
        while (!in.isAtEnd()) {
            offsets.computeIfAbsent(in.readString(), _ -> new ArrayList<>(4)).add(in.getTotalBytesRead());
            in.skipRawBytes(in.readRawVarint32());
        }
    }

    Set<String> keys() {
        return offsets.keySet();
    }

    /** A new list each time. */
    List<T> get(String key) throws IOException {
        List<T> records = new ArrayList<>();
        for (int offset : offsets.getOrDefault(key, List.of())) {
            records.add(CodedInputStream.newInstance(entries, offset, entries.length - offset)
                    .readMessage(parser, ExtensionRegistryLite.getEmptyRegistry()));
        }
        return records;
    }
}
