package larkspur.storage;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Walks rows in order, up to a bound. Each move returns the key that it lands on, or null at the end. */
public interface Cursor extends AutoCloseable {
    @Nullable
    Key seek(Key from);

    @Nullable
    Key next();

    ByteString value();

    @Override
    void close();
}
