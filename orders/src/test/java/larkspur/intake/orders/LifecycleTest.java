package larkspur.intake.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Walks every state that facts can reach in any order, as they may when one step's events overtake another's. */
class LifecycleTest {
    private static final int MOST_REPLAYS = 2;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noOrderOfFactsBreaksAPromise(boolean free) {
        OrderState placed = new OrderState();
        placed.free = free;
        Deque<OrderState> open = new ArrayDeque<>(List.of(placed));
        Set<List<Object>> seen = new HashSet<>();
        Set<Status> statuses = new HashSet<>();
        while (!open.isEmpty()) {
            OrderState before = open.remove();
            statuses.add(before.status);
            for (Fact fact : factsAfter(before)) {
                if (Lifecycle.admits(before, fact)) {
                    OrderState after = before.clone();
                    Lifecycle.apply(after, fact, 0);
                    check(before, fact, after);
                    if (after.replays.count() <= MOST_REPLAYS && seen.add(summaryOf(after))) {
                        open.add(after);
                    }
                }
            }
        }
        assertThat(statuses).hasSize(Status.values().length - 1);
    }

    private static void check(OrderState before, Fact fact, OrderState after) {
        int gained = Lifecycle.owed(after) & ~Lifecycle.owed(before);
        boolean left = before.status == Status.STUCK && after.isMoving();
        assertThat(List.of(
                        !before.isFinal() || after.status == before.status,
                        after.status != Status.PENDING || before.status == Status.PENDING,
                        after.step.getNumber() >= before.step.getNumber(),
                        after.isFinal() == (after.step == Step.DONE),
                        after.charge == Charge.UNCHARGED || after.status == Status.CONFIRMED,
                        before.charge != Charge.CHARGED || after.charge == Charge.CHARGED,
                        !left || after.replays.count() > before.replays.count(),
                        (gained & Lifecycle.CAPTURE) == 0 || fact instanceof Fact.Confirmed,
                        (gained & Lifecycle.DISPATCH) == 0 || after.free || after.charge == Charge.CHARGED,
                        !after.free || (after.hold == Hold.NONE && after.charge == Charge.UNCHARGED)))
                .as(() -> "%s, then %s, gives %s".formatted(summaryOf(before), fact, summaryOf(after)))
                .doesNotContain(false);
    }

    /** Payment captures only once it has been asked to. */
    private static List<Fact> factsAfter(OrderState order) {
        List<Fact> facts = new ArrayList<>(List.of(
                new Fact.Authorized(1, "pay"),
                new Fact.Reserved(),
                new Fact.Confirmed("", true),
                new Fact.Declined("pay", "code"),
                new Fact.SoldOut(),
                new Fact.OutOfStock(),
                new Fact.Undeliverable(),
                new Fact.Cancelled(Reason.NO_REASON),
                new Fact.Stuck(Reason.PROCESSING_ERROR),
                new Fact.Replayed(true, true),
                new Fact.CaptureFailed(),
                new Fact.CaptureResumed(),
                new Fact.HoldRenewed(1, "pay"),
                new Fact.HoldReleased()));
        for (Step step : List.of(Step.PAYMENT, Step.STOCK, Step.SHIPPING)) {
            facts.addAll(List.of(
                    new Fact.Reached(step),
                    new Fact.Parked(step, Reason.DELAYED, true),
                    new Fact.Resumed(step),
                    new Fact.Dismissed(List.of(step))));
        }
        if ((Lifecycle.owed(order) & Lifecycle.CAPTURE) != 0) {
            facts.addAll(List.of(new Fact.Captured(), new Fact.Dispatched("")));
        }
        return facts;
    }

    private static List<Object> summaryOf(OrderState order) {
        return List.of(
                order.status,
                order.step,
                order.reason,
                order.hold,
                order.charge,
                order.awaitsDispatch,
                order.replays,
                order.trouble);
    }
}
