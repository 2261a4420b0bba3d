package larkspur.intake.feed;

import com.google.protobuf.ByteString;
import java.util.Optional;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedNote;
import larkspur.intake.v1.ReadBack;
import larkspur.intake.v1.TopicPosition;
import larkspur.rules.Bytes;
import larkspur.rules.Transaction;

/**
 * How far a shard knows the topic. After a cold start its state may be an old copy, and whatever it has forgotten sending lies
 * beyond that copy's bookmark. So the topic is read back from there before any event leaves.
 */
final class Bookmark {
    private static final ByteString KEY = Bytes.ofByte('p');

    private Bookmark() {}

    /** From where the topic that the reader sends to must be read back, if it must. */
    static Optional<TopicPosition> unread(Transaction tx, FeedBounds.Builder bounds, TopicPosition readers) {
        FeedNote mark = Tables.FEED_NOTES.getOrEmpty(tx, KEY);
        boolean same = mark.getPosition().getDestination().equals(readers.getDestination());
        if (!bounds.getOn() || (same && mark.getReadBackIn() == tx.incarnation())) {
            return Optional.empty();
        }
        TopicPosition.Builder from = same
                ? mark.getPosition().toBuilder()
                : TopicPosition.newBuilder().setDestination(readers.getDestination());
        long since = bounds.getRememberedUntil();
        return Optional.of(from.setSince(since == 0 ? tx.wallMillis() : since).build());
    }

    static void readBackTo(
            Transaction tx, FeedBounds.Builder bounds, TopicPosition reached, ReadBack found, long firstSentUntil) {
        String earlier = Tables.FEED_NOTES.getOrEmpty(tx, KEY).getPosition().getDestination();
        if (earlier.isEmpty()) {
            Gaps.doubt(bounds);
        }
        Gaps.seekProof(bounds, found, firstSentUntil);
        // What was forgotten may have gone to the earlier topic.
        if (found.getGap() || !(earlier.isEmpty() || earlier.equals(reached.getDestination()))) {
            Gaps.note(bounds);
        }
        if (found.getAtEnd()) {
            Gaps.endReadBack(tx, bounds);
        }
        Tables.FEED_NOTES.put(
                tx,
                KEY,
                FeedNote.newBuilder()
                        .setPosition(reached)
                        .setReadBackIn(found.getAtEnd() ? tx.incarnation() : 0)
                        .build());
    }

    /** The topic had reached these offsets before this transaction, so any event that it or a later one numbers will lie beyond. */
    static void advance(Transaction tx, FeedBounds.Builder bounds, TopicPosition reached) {
        FeedNote mark = Tables.FEED_NOTES.getOrEmpty(tx, KEY);
        TopicPosition.Builder position = mark.getPosition().toBuilder();
        reached.getOffsetsMap()
                .forEach((partition, offset) ->
                        position.putOffsets(partition, Math.max(offset, position.getOffsetsOrDefault(partition, 0))));
        if (bounds.getOn() && !position.build().equals(mark.getPosition())) {
            Tables.FEED_NOTES.put(
                    tx, KEY, mark.toBuilder().setPosition(position).build());
            bounds.setRememberedUntil(tx.wallMillis());
        }
    }
}
