package larkspur.rules;

import com.google.protobuf.ByteString;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A sorted map of bytes. {@link Table} gives it types. */
public interface Rows {
    @Nullable
    ByteString get(ByteString key);

    /** Visits rows in order until the visitor returns false. The visitor must not write. */
    void scan(ByteString from, ByteString to, BiPredicate<ByteString, ByteString> visitor);

    /** Writes a row that is known to be absent, which makes it cheap to delete soon after. */
    void insert(ByteString key, ByteString value);

    void put(ByteString key, ByteString value);

    void delete(ByteString key);

    void deleteRange(ByteString from, ByteString to);
}
