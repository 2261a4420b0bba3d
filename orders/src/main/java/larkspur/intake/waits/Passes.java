package larkspur.intake.waits;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import larkspur.events.Decision;
import larkspur.events.Gates;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Step;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.changes.Notes;
import larkspur.intake.changes.Wishes;
import larkspur.intake.keys.KeyedTry;
import larkspur.intake.keys.RefusalFence;
import larkspur.intake.orders.Authorship;
import larkspur.intake.orders.ErasedParts;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Tally;
import larkspur.intake.orders.WaitLists;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Pass;
import larkspur.intake.v1.PassWait;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.intake.v1.Wait;
import larkspur.intake.waits.AmendingPass.Match;
import larkspur.platform.Feature;
import larkspur.spi.Transaction;

/** Passes a wait in two steps, as other {@linkplain Wishes changes} are made. It takes effect once a provider has a note of it. */
public final class Passes {
    /** So close to its timeout a pass is taken whatever the backlog, since the timeout could cancel its order. */
    private static final Duration LAST_CALL = Duration.ofMinutes(10);

    private Passes() {}

    /** Whether the pass must be asked again, since its order would return to a backlog that is full. */
    public static boolean lacksRoom(Transaction tx, PassWait request, Backlogs backlogs) {
        return backlogs.isFull(tx)
                && Feature.PASSES_NEED_ROOM.isOnAt(tx.clusterVersion())
                && StoredOrder.find(tx, request.getOrder())
                        .filter(order -> order.state().tally() == Tally.WAITING)
                        .flatMap(order ->
                                named(request.getName(), order.state().waits.getWaitsList()))
                        .filter(wait -> wait.getState() == Wait.State.OPEN
                                && wait.getDueMillis() - tx.elapsedMillis() > LAST_CALL.toMillis())
                        .isPresent();
    }

    public static Reply.Builder answer(StoredOrder order, KeyedTry attempt) {
        Request whole = attempt.request();
        PassWait request = whole.getPassWait();
        // The timer may be behind.
        Timeouts.endDueWaits(order);
        Wait wait = named(request.getName(), order.state().waits.getWaitsList()).orElse(null);
        if (wait == null
                || wait.getState() == Wait.State.PASSED
                || order.state().isFinal()
                || WaitLists.isHidden(wait)) {
            return outcome(request, order.show()).setRepeated(!whole.getWished());
        }
        // Each amendment builds on the one before, and a shortage is judged by the latest.
        boolean followsAnAmendment = isJudged(request) && order.state().waits.hasPendingAmendment();
        if (wait.getAwaitsNote() || order.state().wishes(Decision.CANCELLED) || followsAnAmendment) {
            return Wishes.awaitNote(order).setRepeated(!whole.getWished());
        }

        if (isJudged(request)) {
            AmendingPass amending = new AmendingPass(request);
            Optional<Reply.Builder> refusal =
                    amending.refusal(order, wait).or(() -> RefusalFence.challenge(order.tx(), attempt));
            if (refusal.isPresent()) {
                return refusal.get();
            }
            if (request.hasAmendment()) {
                int place = order.state().waits.getWaitsList().indexOf(wait);
                Waits.changeList(order, list -> list.setPendingAmendment(amending.result(order, place)));
            }
        }
        Authorship.record(order, Verb.PASS, request.getName(), whole.getBy());
        pass(order, wait, request.getPass());
        return Wishes.awaitNote(order);
    }

    /** Whether the pass may be refused for a cause that can go away, and so must go through the {@link RefusalFence}. */
    public static boolean isJudged(PassWait request) {
        return request.hasAmendment() || request.getName().equals(Gates.SHORTAGE);
    }

    /** The answer about a wait that no pass can change now. */
    public static Reply.Builder outcome(PassWait request, Order order) {
        Optional<Wait> wait = named(request.getName(), order.getWaitsList());
        if (wait.isEmpty() && PackedBasket.hasLines(order.getBasket())) {
            return Refusals.of(request.getName().equals(Gates.SHORTAGE) ? Refusal.NO_SHORTAGE : Refusal.NO_SUCH_WAIT);
        }
        // An order that a restore has brought back without its basket has lost its waits too.
        boolean passed = wait.map(found -> found.getState() == Wait.State.PASSED)
                .orElse(order.getStatus() == Status.CONFIRMED
                        || order.getLostPassesList().contains(request.getName()));
        if (!passed) {
            return Refusals.of(Refusal.WAIT_CLOSED);
        }
        // What has become of the order since does not matter, so a repeat gets the first answer.
        return switch (request.hasAmendment() ? new AmendingPass(request).match(order.getAmendment()) : Match.SAME) {
            case SAME -> Reply.newBuilder().setOrder(order);
            case SAME_BUT_FOR_ADDRESS -> Refusals.of(Refusal.WAIT_PASSED).setAddressNotKept(true);
            case NONE -> Refusals.of(order.getStatus() == Status.CANCELLED ? Refusal.WAIT_CLOSED : Refusal.WAIT_PASSED);
        };
    }

    static void pass(StoredOrder order, Wait wait, Pass pass) {
        int place = order.state().waits.getWaitsList().indexOf(wait);
        Waits.change(
                order,
                wait::equals,
                passing -> passing.setAwaitsNote(true)
                        .setEnd(pass.toBuilder().setAt(order.tx().wallMillis())));
        askForNote(order, place);
    }

    /** The last pass can confirm the order with no further call, so its note needs both providers' fences, as a booking does. */
    static void askForNote(StoredOrder order, int place) {
        Step gate = order.state().waits.getWaits(place).getTerms().getBefore();
        askForNote(order, place, WaitLists.firstToNotePass(order.state(), gate), gate == Step.DONE);
    }

    static void askForNote(StoredOrder order, int place, Step step, boolean needsBothFences) {
        OrderState state = order.state();
        Wait wait = state.waits.getWaits(place);
        Pass.Builder noted =
                wait.getEnd().toBuilder().clearNote().setWait(wait.getTerms().getName());
        Amendments.pendingAt(state, place).map(ErasedParts::removedFrom).ifPresent(noted::setAmendment);
        ByteString memo = noted.build().toByteString();
        Notes.ask(
                order,
                Decision.PASSED,
                Notes.about(order)
                        .setNumber(place)
                        .setMayBeBooked(needsBothFences)
                        .addSteps(step)
                        .setMemo(memo));
    }

    public static void noted(StoredOrder order, int place) {
        Wait wait = order.state().waits.getWaits(place);
        if (wait.getAwaitsNote() && !isOvertaken(order)) {

            order.change(state -> {
                state.waits = state.waits.toBuilder()
                        .setWaits(place, wait.toBuilder().setAwaitsNote(false).setState(Wait.State.PASSED))
                        .build();
                Amendments.follow(state);
            });
            Waits.proceed(order);
        }
    }

    /** A bit for the place of each pass that will never take effect, since the order is to be cancelled. */
    public static int overtaken(StoredOrder order) {
        List<Wait> waits = order.state().waits.getWaitsList();
        return IntStream.range(0, isOvertaken(order) ? waits.size() : 0)
                .filter(place -> waits.get(place).getAwaitsNote())
                .map(place -> 1 << place)
                .sum();
    }

    /**
     * Whether the order may not be rejected yet. A recovery passes each wait that has a note, and a rejection has none that could say that it
     * came first. So a pass that has been accepted goes first.
     */
    public static boolean holdUpRejection(StoredOrder order) {
        OrderState state = order.state();
        return state.hasWaits()
                && state.isUndecided()
                && state.waits.getWaitsList().stream().anyMatch(Wait::getAwaitsNote)
                && Feature.RECORDED_OUTCOMES.isOnAt(order.tx().clusterVersion());
    }

    /** The notes of a pass and of a cancellation don't show which was answered first, so the cancellation wins once it has been accepted. */
    private static boolean isOvertaken(StoredOrder order) {
        return order.state().wishes(Decision.CANCELLED)
                && Feature.RECORDED_OUTCOMES.isOnAt(order.tx().clusterVersion());
    }

    private static Optional<Wait> named(String name, List<Wait> waits) {
        return waits.stream()
                .filter(wait -> wait.getTerms().getName().equals(name))
                .findFirst();
    }
}
