package larkspur.intake;

import java.time.Duration;
import larkspur.events.Holds;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderRowOrBuilder;

/**
 * What an order must say because time has passed and no news has come. It is written when somebody first looks, so it costs
 * other orders nothing, and no later reader sees it undone, whatever that node's clock says.
 */
final class Overdue {
    /** A step that is this quiet may have no majority, and then can't report why it is held up. So no provider is blamed. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

    private Overdue() {}

    static void note(StoredOrder order) {
        OrderRow row = order.row();
        long now = order.tx().wallMillis();
        // Unknown is true whatever the provider's clock says. Only its answer to a void makes it none.
        long expiresAt = holdExpiresAt(row);
        if (mayLapse(row) && Holds.hasExpired(expiresAt, now)) {
            order.change(next -> next.setHold(Hold.UNKNOWN));
        }
        // After the clock has been set back, the wait is of unknown length.
        if (Attempts.isMoving(row)
                && Math.abs(now - row.getOpen().getCountedAt()) >= LONGEST_SILENCE.toMillis()
                && Attempts.settled(order.tx(), order.ref(), row).getReason() == Reason.NO_REASON) {
            order.change(next -> next.setReason(Reason.DELAYED));
        }
    }

    /** 0 if it has no hold, or the provider named no time. */
    static long holdExpiresAt(OrderRowOrBuilder row) {
        return row.hasOpen() ? row.getOpen().getHoldExpiresAt() : row.getOwedHoldExpiresAt();
    }

    /** Whether it shows a hold that no capture has taken. */
    static boolean mayLapse(OrderRowOrBuilder row) {
        return row.getHold() == Hold.HELD && row.getCharge() != Charge.CHARGED;
    }
}
