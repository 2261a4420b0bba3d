package larkspur.engine;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.engine.calls.OldestWork;
import larkspur.spi.Rows;
import larkspur.spi.WorkTable;

/**
 * Tells how long work has stayed in one {@link WorkTable}, whose rows need not hold a time. It remembers when it first saw each
 * subject at the front of the table, so a row that is rewritten under a new key keeps its age.
 */
final class RowAges {
    private static final int MOST_ROWS = 64;
    private static final int MOST_BYTES = 64 << 10;

    private final WorkTable<?> work;
    private Map<ByteString, Long> firstSeenMillis = Map.of();

    RowAges(WorkTable<?> work) {
        this.work = work;
    }

    Optional<OldestWork> look(Rows rows, long nowMillis) {
        Map<ByteString, Long> seen = new HashMap<>();
        int[] bytes = {0};
        work.table().encoded().scan(rows, ByteString.EMPTY, ByteString.EMPTY, (key, row) -> {
            List<ByteString> subjects = work.subjectsIn(key, row);
            ByteString name = subjects.isEmpty() || subjects.getFirst().isEmpty() ? key : subjects.getFirst();
            seen.put(name, firstSeenMillis.getOrDefault(name, nowMillis));
            bytes[0] += key.size() + row.size();
            return seen.size() < MOST_ROWS && bytes[0] < MOST_BYTES;
        });
        firstSeenMillis = seen;
        return seen.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new OldestWork(work.kind(), false, false, nowMillis - Collections.min(seen.values()), ""));
    }
}
