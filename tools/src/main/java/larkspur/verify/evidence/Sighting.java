package larkspur.verify.evidence;

import java.util.List;
import java.util.stream.Stream;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;

/** An order as one answer showed it: a read, a list's entry or a 202. It was so at some instant of that exchange. */
public record Sighting(SeenOrder order, Exchange via) {
    private static final List<String> STEPS = List.of("payment", "stock", "shipping", "done");

    public long sentMicros() {
        return via.getSentMicros();
    }

    public long answeredMicros() {
        return via.getAnsweredMicros();
    }

    public boolean is(String status) {
        return order.getStatus().equals(status);
    }

    public boolean isFinal() {
        return OrderJson.isFinal(order);
    }

    /** Rejected or cancelled. */
    public boolean isCalledOff() {
        return isFinal() && !is("confirmed");
    }

    public boolean showsFree() {
        return order.getTotal() == 0
                && order.getHold().equals("none")
                && order.getCharge().equals("uncharged");
    }

    /** Whether it shows nothing that the pipeline still has to do by itself. */
    public boolean isAtRest() {
        if (order.getRefundsList().stream()
                .anyMatch(refund -> refund.getStatus().equals("pending"))) {
            return false;
        }
        return (is("confirmed") && !showsFree())
                ? order.getCharge().equals("charged") || order.getCharge().equals("failed")
                : isFinal() && order.getHold().equals("none");
    }

    /** Whether recovery has parked the order or its capture. Below cluster version 6 such an order gives the reason {@code delayed}. */
    public boolean isParkedByRecovery() {
        return (is("stuck") || order.getCharge().equals("charging"))
                && (order.getReason().equals("restored") || order.getReason().equals("delayed"));
    }

    /** A restore loses the attempts of a stuck order, until its next replay. */
    public boolean hasUnknownAttempt() {
        return order.getAttempt() == 0 && order.getMayLackReplays() && is("stuck");
    }

    public boolean hasOpenWait() {
        return order.getPaymentWait().getState().equals("open")
                || order.getWaitsList().stream()
                        .anyMatch(wait -> wait.getState().equals("open"));
    }

    /** Whether it stands at an open wait whose time is not up, and so has good cause to be unfinished. */
    public boolean isStillWaiting() {
        return Stream.concat(Stream.of(order.getPaymentWait()), order.getWaitsList().stream())
                .anyMatch(wait -> wait.getState().equals("open") && sentMicros() < wait.getUntilMicros());
    }

    public boolean blamesExpiredHold() {
        return order.getReason().equals("hold_expired");
    }

    /** How many steps it has behind it; -1 for a step that the API doesn't have. */
    public int stepsDone() {
        return STEPS.indexOf(order.getStep());
    }

    public boolean isPast(Step step) {
        return stepsDone() > STEPS.indexOf(step.word);
    }
}
