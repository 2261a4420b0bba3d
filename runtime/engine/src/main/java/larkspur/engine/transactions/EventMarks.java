package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.engine.v1.StoreHeader;
import larkspur.spi.Bytes;
import org.jspecify.annotations.Nullable;

/** How far a group's stores have got in exchanging events with those of its shard's other groups, by the number of each service. */
public record EventMarks(Map<Integer, StoreHeader> headers) {
    public static final EventMarks NONE = new EventMarks(Map.of());

    /** The rows that hold them. */
    public static final Set<ByteString> KEYS =
            IntStream.range(0, TableByte.MOST_SERVICES).mapToObj(Header::keyOf).collect(Collectors.toUnmodifiableSet());

    /** Takes those of the rows that the function has. */
    public EventMarks with(Function<ByteString, @Nullable ByteString> rows) {
        Map<Integer, StoreHeader> next = new HashMap<>(headers);
        for (int service = 0; service < TableByte.MOST_SERVICES; service++) {
            ByteString row = rows.apply(Header.keyOf(service));
            if (row != null) {
                next.put(service, Bytes.decode(StoreHeader.parser(), row));
            }
        }
        return new EventMarks(next);
    }

    /** Whether this group has taken a batch that the other has not made, or has a receipt for one that the other has not taken. */
    public boolean isAheadOf(EventMarks other) {
        return headers.entrySet().stream()
                .anyMatch(own -> other.headers.entrySet().stream()
                        .anyMatch(theirs -> at(own.getValue().getInboxMarksList(), theirs.getKey())
                                        > theirs.getValue().getOutbox().getLast()
                                || at(own.getValue().getOutbox().getAcknowledgedList(), theirs.getKey())
                                        > at(theirs.getValue().getInboxMarksList(), own.getKey())));
    }

    private static long at(List<Long> byService, int service) {
        return service < byService.size() ? byService.get(service) : 0;
    }
}
