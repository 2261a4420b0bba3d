package larkspur.intake.orders;

import java.util.List;
import java.util.stream.Stream;
import larkspur.events.Gates;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Wait;
import larkspur.intake.v1.WaitList;

/** Reads an order's list of waits. */
public final class WaitLists {
    private WaitLists() {}

    /** The list as readers see it. */
    public static List<Wait> shown(WaitList list) {
        return Stream.concat(
                        list.getWaitsList().stream(),
                        Stream.of(list.getPayment().getWait()).filter(Wait::hasTerms))
                .filter(wait -> !isHidden(wait))
                .map(wait -> wait.getState() == Wait.State.PASSED || wait.getState() == Wait.State.CLOSED
                        ? wait
                        : wait.toBuilder().clearEnd().build())
                .toList();
    }

    public static boolean isHidden(Wait wait) {
        return Gates.isShortage(wait.getTerms()) && wait.getShortLines().isEmpty();
    }

    /** Empty unless the warehouse has reserved only a part. */
    public static String shortLinesOf(OrderState order) {
        return order.hasWaits() ? order.waits.getWaitsList().getLast().getShortLines() : "";
    }

    /** The waits before the step that have yet to be passed. */
    public static Stream<Wait> holdingBack(OrderState order, Step gate) {
        return order.waits.getWaitsList().stream().filter(wait -> holdsBack(wait, gate));
    }

    public static boolean holdsBack(Wait wait, Step gate) {
        return wait.getTerms().getBefore() == gate && wait.getState() != Wait.State.PASSED;
    }

    /** The step that is asked first for the note of a pass. It is one whose provider the order is about to need anyway. */
    public static Step firstToNotePass(OrderState order, Step gate) {
        return !order.free && (gate == Step.PAYMENT || gate == Step.DONE) ? Step.PAYMENT : Step.SHIPPING;
    }
}
