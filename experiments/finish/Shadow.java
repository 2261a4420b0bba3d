package larkspur.intake.orders;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Wait;

/** Holds a finished transaction against the rules of release 0.6.0. */
public final class Shadow {
    private static final AtomicLong COMPARED = new AtomicLong();

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.println("SHADOW compared " + COMPARED + " transactions")));
    }

    public static void compare(StoredOrder order) {
        COMPARED.incrementAndGet();
        OrderState after = order.state();
        List<OrderState> steps = new ArrayList<>(order.steps);
        steps.add(after);
        List<FeedEvent.Builder> old = new ArrayList<>();
        for (int step = 1; step < steps.size(); step++) {
            old.addAll(OldMilestones.between(steps.get(step - 1), steps.get(step)));
        }
        if (order.feedMarks().repeatsStuck()) {
            old.add(OldMilestones.stuck(after));
        }
        List<FeedEvent.Builder> now = Milestones.of(order);
        if (!old.toString().equals(now.toString())) {
            System.out.println("SHADOW events " + kinds(old) + " are now " + kinds(now)
                    + (kinds(old).equals(kinds(now)) ? (old + " " + now).replaceAll("\\s+", " ") : ""));
        }
        boolean moving = after.isUnderWay() && (!after.isHeldBack() || after.isRenewing()) && !after.awaitsShopper();
        if (moving != after.isMoving() || (after.isUnderWay() && tally(after, moving) != after.tally())) {
            System.out.println("SHADOW tally " + tally(after, moving) + " is now " + after.tally());
        }
    }

    private static Tally tally(OrderState order, boolean moving) {
        Tally usual = order.status == Status.PENDING ? Tally.PENDING : Tally.REPLAYING;
        if (!order.hasWaitList()) {
            return usual;
        }
        boolean busy = moving
                || order.trouble.wish() != null
                || order.waits.getRenewalAwaitsNote()
                || order.waits.getPayment().getAsking()
                || order.waits.getWaitsList().stream().anyMatch(Wait::getAwaitsNote);
        boolean waited = order.isHeldBack() || order.waits.getReleasedBelow() > 0 || order.waits.getPayment().hasWait();
        return !busy ? Tally.WAITING : usual == Tally.PENDING && waited ? Tally.RESUMED : usual;
    }

    private static List<FeedEvent.Kind> kinds(List<FeedEvent.Builder> events) {
        return events.stream().map(FeedEvent.Builder::getKind).toList();
    }
}
