package larkspur.intake.feed;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalInt;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.spi.Bytes;
import larkspur.spi.Divider;
import larkspur.spi.Half;
import larkspur.spi.Rows;
import larkspur.spi.Transaction;

/**
 * The events of the other half of a split stay as blanks, so that the numbers in a report on an earlier page still fit. An event that is lost
 * or unreadable is passed over, since a shard that has forked can only go on.
 */
public final class FeedDivider implements Divider {
    /** A scan begins by unpacking a block of each file, and those may be as large as an event. Reading so much takes a few milliseconds. */
    private static final int BYTES_IN_A_SCAN = 8 << 20;

    private static final int EVENTS_IN_A_SCAN = 1000;

    private final Rows rows;
    private final Half half;

    /** The times of the other half's events, by their keys. */
    private final Map<ByteString, Long> others = new LinkedHashMap<>();

    private long earlierBlanks;
    private ByteString next = ByteString.EMPTY;

    public FeedDivider(Rows rows, Half half) {
        this.rows = rows;
        this.half = half;
    }

    @Override
    public OptionalInt readAhead() {
        var read = new Object() {
            int events;
            int bytes;
        };
        Tables.FEED_EVENTS.lenient().scan(rows, ByteString.EMPTY, next, (key, event) -> {
            if (FeedOutbox.isBlank(event)) {
                earlierBlanks++;
            } else if (!half.owns(event.getOrder())) {
                others.put(key, event.getAt());
            }
            next = Bytes.next(key);
            read.bytes += event.getSerializedSize();
            return ++read.events < EVENTS_IN_A_SCAN && read.bytes < BYTES_IN_A_SCAN;
        });
        return read.events == 0 ? OptionalInt.empty() : OptionalInt.of(read.bytes);
    }

    @Override
    public void divide(Transaction tx) {
        FeedBounds bounds = Tables.FEED_BOUNDS.get(tx);
        Partitioning.divide(tx, half);
        others.forEach((key, at) -> Tables.FEED_EVENTS.put(
                tx,
                key,
                FeedEvent.newBuilder()
                        .setAt(at)
                        .setSequence(Sequences.TOLD_ALREADY)
                        .build()));
        Tables.FEED_BOUNDS.set(
                tx,
                bounds.toBuilder()
                        .setAside(SetAside.divide(tx, half))
                        .setAsideSince(SetAside.firstTime(tx))
                        .setBlanks(earlierBlanks + others.size())
                        .setBlanksThrough(bounds.getLast())
                        .setDiscarded(half.isChild() ? 0 : bounds.getDiscarded())
                        .build());
    }
}
