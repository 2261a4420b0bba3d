package larkspur.intake.feed;

import java.time.Instant;
import larkspur.events.OrderRef;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.v1.ColdStarts;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.Jump;
import larkspur.intake.v1.ReadBack;
import larkspur.rules.Transaction;

/**
 * Steps over a part of the topic that can't be read back. Nothing then knows which numbers consumers have had of the orders from
 * before a cold start, and they skip all but higher ones. So those orders' numbers jump above any that can have been used.
 */
final class Gaps {
    /** Numbers jump to the seconds since then, which also rise from one restore of a copy to the next. */
    private static final long EPOCH_SECONDS =
            Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();

    /** Far more than an order has events. */
    private static final int LEAST_JUMP = 100_000;

    /** An integer of CloudEvents has 31 bits, and a wrong clock must leave room for later jumps. */
    private static final int HIGHEST_TIME = 2_000_000_000;

    private Gaps() {}

    /** Call it before an incarnation adds its first event or order. */
    static FeedBounds withColdStart(Transaction tx, FeedBounds bounds) {
        if (!bounds.getOn() || bounds.getIncarnation() == tx.incarnation()) {
            return bounds;
        }
        ColdStarts.Builder unread = bounds.getUnread().toBuilder().setLastStamp(Backlogs.lastStamp(tx));
        if (!bounds.hasUnread()) {
            unread.setLastEvent(bounds.getLast());
        }
        return bounds.toBuilder()
                .setIncarnation(tx.incarnation())
                .setUnread(unread)
                .build();
    }

    /** With no cold start the shard has forgotten nothing, so a gap hides nothing from it. */
    static void note(FeedBounds.Builder bounds) {
        if (bounds.hasUnread()) {
            bounds.getUnreadBuilder().setGap(true);
        }
    }

    /**
     * A store of release 0.2.0 has no bookmark, and nor has one that had never reached Kafka. So no id says whether the topic has
     * been replaced. That matters only if the shard has sent events, which the latter can learn from the topic alone.
     */
    static void doubt(FeedBounds.Builder bounds) {
        if (bounds.hasUnread()) {
            bounds.getUnreadBuilder().setUnproven(true).setSent(bounds.getNumbered() > 0);
        }
    }

    /** The topic is the one that got the shard's events if it is older than the copy, or has what was sent first. */
    static void seekProof(FeedBounds.Builder bounds, ReadBack found, long firstSentUntil) {
        ColdStarts unread = bounds.getUnread();
        if (unread.getUnproven() && found.getEventsCount() > 0) {
            bounds.getUnreadBuilder().setSent(true);
        }
        if (unread.getUnproven()
                && (found.getHasOlder()
                        || found.getEventsList().stream()
                                .anyMatch(event -> event.getKind() == FeedEvent.Kind.ORDER_PLACED
                                        && event.getAt() <= firstSentUntil
                                        && new OrderRef(event.getOrder()).stamp() <= unread.getLastStamp()))) {
            bounds.getUnreadBuilder().clearUnproven();
        }
    }

    static void endReadBack(Transaction tx, FeedBounds.Builder bounds) {
        ColdStarts unread = bounds.getUnread();
        bounds.clearUnread();
        boolean mayLack = unread.getGap() || (unread.getUnproven() && unread.getSent());
        if (!mayLack || unread.getLastStamp() == 0 || bounds.getLast() == 0) {
            return;
        }
        Jump before = bounds.getJump();
        int time = Math.clamp(tx.wallMillis() / 1000 - EPOCH_SECONDS, LEAST_JUMP, HIGHEST_TIME);
        bounds.setJump(Jump.newBuilder()
                .setBase(time > before.getBase() ? time : before.getBase() + LEAST_JUMP)
                .setLastStamp(unread.getLastStamp())
                .setAfterEvent(bounds.hasJump() ? before.getAfterEvent() : unread.getLastEvent()));
    }

    /** Whether a jump lies between an order's own count and a sequence that is so far ahead of it. */
    static boolean hasJump(int shift) {
        return shift > LEAST_JUMP / 2;
    }

    /** What to add to the order's own count. An event that was in the copy had the same number in the forgotten time. */
    static int baseOf(FeedBounds.Builder bounds, long number, FeedEvent event) {
        Jump jump = bounds.getJump();
        boolean jumps = bounds.hasJump()
                && number > jump.getAfterEvent()
                && event.getKind() != FeedEvent.Kind.ORDER_PLACED
                && new OrderRef(event.getOrder()).stamp() <= jump.getLastStamp();
        return jumps ? jump.getBase() : 0;
    }
}
