package larkspur.verify.gather;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.simulators.CallStream;

/**
 * One slice of a {@link Spill}, indexed by customer. Records stay bytes until their customer is asked for: a whole slice of parsed
 * ones outlives several collections, each of which would copy it.
 */
final class Slice<T extends MessageLite> {
    private final ByteBuffer entries;
    private final Parser<T> parser;
    private final Map<String, List<Integer>> offsets = new HashMap<>();

    Slice(byte[] entries, Parser<T> parser) {
        this.entries = ByteBuffer.wrap(entries);
        this.parser = parser;
        for (int offset = 0; offset < entries.length; offset += Integer.BYTES + length(offset)) {
            String customer = CallStream.customerOf(entries, offset + Integer.BYTES, length(offset));
            offsets.computeIfAbsent(customer, _ -> new ArrayList<>(4)).add(offset);
        }
    }

    Set<String> keys() {
        return offsets.keySet();
    }

    /** A new list each time. */
    List<T> get(String key) throws IOException {
        List<T> records = new ArrayList<>();
        for (int offset : offsets.getOrDefault(key, List.of())) {
            records.add(parser.parseFrom(entries.array(), offset + Integer.BYTES, length(offset)));
        }
        return records;
    }

    private int length(int offset) {
        return entries.getInt(offset);
    }
}
