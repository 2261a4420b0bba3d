package larkspur.step;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import larkspur.events.CallRequest;
import larkspur.events.CardKeys;
import larkspur.events.Events;
import larkspur.events.Operation;
import larkspur.events.OrderEvent.OrderRecovered;
import larkspur.events.OrderRef;
import larkspur.events.OrderWork;
import larkspur.events.v1.RecoveryOutcome;
import larkspur.events.v1.StepPlan;
import larkspur.spi.Call;
import larkspur.spi.CallKey;
import larkspur.spi.Half;
import larkspur.spi.Message;
import larkspur.spi.Recoverable;
import larkspur.spi.Subject;
import larkspur.spi.Table;
import larkspur.spi.Transaction;
import larkspur.spi.UnreadableException;
import larkspur.step.Phase.Calling;
import larkspur.step.Phase.FollowingUp;
import larkspur.step.Phase.Parked;
import larkspur.step.Phase.Reversing;
import larkspur.step.v1.RecoveringOrder;
import larkspur.step.v1.StepRow.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a step's state of an order with the plan that intake has made for it in a recovery. Of the old state only the payment token
 * survives, which intake does not have.
 *
 * <p>One step may go on with the order before intake's outcome has reached another, which would then wipe out its own new work. So each
 * step passes the outcome on before anything else, and acts on whichever copy comes first.
 */
final class StepRecovery implements Recoverable {
    private static final Table<RecoveringOrder> RECOVERING = new Table<>('r', RecoveringOrder.getDefaultInstance());
    private static final int OUTCOME_TYPE = Events.typeOf(OrderRecovered.class);

    private final StepRules rules;
    private final StepLayout layout;

    StepRecovery(StepRules rules, StepLayout layout) {
        this.rules = rules;
        this.layout = layout;
    }

    @Override
    public boolean isOutcome(Message event) {
        return event.type() == OUTCOME_TYPE;
    }

    @Override
    public List<Table<?>> unfinishedSubjects() {
        return List.of(StepLayout.ROWS);
    }

    @Override
    public void onDropped(Transaction tx, Message event) {
        keepToken(tx, event.subject(), Events.paymentTokenIn(event), Events.newPaymentTokenIn(event));
    }

    @Override
    public void onDropped(Transaction tx, Subject subject, Call call) {
        keepToken(tx, subject, CallRequest.in(call).paymentToken(), "");
    }

    /** It reads nothing that could fail, since the token is in no other place. */
    private void keepToken(Transaction tx, Subject order, String token, String newToken) {
        if (!(token.isEmpty() && newToken.isEmpty()) && isPayment()) {
            RecoveringOrder found = RecoveringOrder.newBuilder()
                    .setPaymentToken(token)
                    .setNewPaymentToken(newToken)
                    .build();
            RecoveringOrder.Builder kept = RECOVERING.lenient().getOrEmpty(tx, order.key()).toBuilder()
                    .clearTimeline()
                    .clearCopiesLeft();
            RECOVERING.put(tx, order.key(), kept.mergeFrom(found).build());
        }
    }

    private boolean isPayment() {
        return rules.effect().operation == Operation.AUTHORIZE;
    }

    @Override
    public void onOutcome(Transaction tx, Message event) {
        OrderRecovered recovered = (OrderRecovered) Events.open(event);
        RecoveryOutcome outcome = recovered.outcome();
        ByteString order = event.subject().key();
        RecoveringOrder row = RECOVERING.getOrEmpty(tx, order);
        boolean first = row.getTimeline() < outcome.getTimeline();
        // There is one copy from intake, and one from each other step.
        int left = (first ? outcome.getPlansCount() : row.getCopiesLeft()) - 1;
        if (left == 0) {
            RECOVERING.delete(tx, order);
        } else {
            RECOVERING.put(
                    tx,
                    order,
                    RecoveringOrder.newBuilder()
                            .setTimeline(outcome.getTimeline())
                            .setCopiesLeft(left)
                            .build());
        }
        if (first) {
            OrderWork work = OrderWork.on(tx, event);
            work.publish(recovered);
            OpenStep step = new OpenStep(rules, layout, work);
            String newToken =
                    newToken(step, outcome, Stream.of(outcome.getNewPaymentToken(), row.getNewPaymentToken()));
            String token = takeToken(step, outcome, Stream.of(row.getPaymentToken(), outcome.getPaymentToken()));
            replace(step, outcome, newToken.isEmpty() ? token : newToken, !newToken.isEmpty());
        }
    }

    private void replace(OpenStep step, RecoveryOutcome outcome, String token, boolean tokenIsNew) {
        StepPlan plan = outcome.getPlans(rules.step().getNumber());
        Operation forward = rules.effect().operation;

        CallRequest request = forwardRequest(outcome, token).amendedTo(outcome.getAmended());
        CallKey made = keyOf(step, plan);
        // A hold that a replay has given up is never captured, since it may be on a card that the operator has
        // replaced.
        boolean givenUp =
                (tokenIsNew || (step.phase() instanceof Reversing && step.hold.confirmed())) && isOwn(step, made);
        // Keys name the timeline, so their counts begin again.
        step.tries = StepState.Tries.NONE;
        step.cancellation = Cancellation.NOT_CANCELLED;
        step.hold = StepState.Hold.NONE.heldIn(step.replay - (outcome.getMayRenew() ? 1 : 0));
        // It keeps the key's digest for the capture, since an earlier release's authorization had none.
        CallRequest kept = token.isEmpty() ? null : request;
        switch (plan.getAction()) {
            case FORGET -> step.remove();
            case KEEP -> step.enterDone(made, kept);
            case CALL -> {
                step.submit(afterOpenKey(step, step.newCall(forward, request), plan));
                step.enter(new Calling());
            }
            case PARK ->
                park(
                        step,
                        afterOpenKey(step, step.newCall(forward, request), plan),
                        plan.getKey().isEmpty() ? null : made);
            case CAPTURE, PARK_CAPTURE -> {
                boolean parked = plan.getAction() == StepPlan.Action.PARK_CAPTURE;
                step.hold = step.hold.ofConfirmedOrder();
                step.enterDone(made, kept);
                if (givenUp && parked) {
                    step.reverse(made, Replaying.namingItsCard(step.newCall(forward, request.renewing())));
                } else if (givenUp) {
                    new Replaying(step).renew(made, request);
                } else if (parked) {
                    step.amend(new FollowingUp(made, afterOpenKey(step, capture(step, made, outcome), plan)));
                } else {
                    step.submit(afterOpenKey(step, capture(step, made, outcome), plan));
                    step.amend(new FollowingUp(made, null));
                }
            }
            case UNDO -> {
                step.submit(afterOpenKey(step, step.undoOf(made, false), plan));
                step.enter(new FollowingUp(made, null));
            }
            case UNRECOGNIZED -> throw new UnreadableException("a plan that this version doesn't know");
        }
    }

    /** The call begins by closing any key that recovery has left open. */
    private static Call afterOpenKey(OpenStep step, Call call, StepPlan plan) {
        String order = new OrderRef(step.subject.key()).id();
        return plan.getOpenKey().isEmpty()
                ? call
                : call.withKey(call.key().precededBy(plan.getOpenKey(), order, call.operation()))
                        .withDoubt(true);
    }

    private CallRequest forwardRequest(RecoveryOutcome outcome, String token) {
        if (isPayment()) {
            return CallRequest.toPay(outcome.getTotal(), outcome.getCurrency(), token, outcome.getKeyDigest());
        }
        return rules.effect().operation == Operation.RESERVE
                ? CallRequest.toReserve(
                        outcome.getTotal(),
                        outcome.getCurrency(),
                        outcome.getKeyDigest(),
                        outcome.getFree() ? 0 : outcome.getHoldExpiresAt())
                : CallRequest.onHoldUntil(outcome.getHoldExpiresAt());
    }

    private void park(OpenStep step, Call next, @Nullable CallKey inDoubt) {
        if (inDoubt == null) {
            step.enter(new Parked(next));
        } else if (rules.isRepeatable()) {
            step.reverse(inDoubt, next);
        } else {
            step.enter(new Parked(next.withKey(inDoubt).withDoubt(true)));
        }
    }

    private static Call capture(OpenStep step, CallKey hold, RecoveryOutcome outcome) {
        return step.newCall(
                Operation.CAPTURE,
                CallRequest.toPay(outcome.getTotal(), outcome.getCurrency(), "", outcome.getKeyDigest())
                        .aimedAt(hold)
                        .amendedTo(outcome.getAmended()));
    }

    /** A plan names no key if the provider has lost the call, and the step's own is then the best there is. */
    private CallKey keyOf(OpenStep step, StepPlan plan) {
        if (plan.getKey().isEmpty()) {
            return Objects.requireNonNullElse(
                    step.state == null ? null : step.state.phase().made(), CallKey.after(0));
        }
        return CallKey.parse(plan.getKey(), new OrderRef(step.subject.key()).id(), rules.effect().operation);
    }

    /** Whether the step's state is about this effect, and not about one that the lost history has replaced. */
    private boolean isOwn(OpenStep step, CallKey made) {
        CallKey own = step.state == null ? null : step.state.phase().made();
        String order = new OrderRef(step.subject.key()).id();
        Operation forward = rules.effect().operation;
        return own != null && own.text(order, forward).equals(made.text(order, forward));
    }

    /** That of a replay which the step has not carried out, or "". */
    private String newToken(OpenStep step, RecoveryOutcome outcome, Stream<String> dropped) {
        Stream<String> parked = step.tx.parked(step.subject.key()).stream()
                .map(event -> Events.newPaymentTokenIn(new Message(step.subject, event)));
        return firstOf(Stream.concat(dropped, parked).filter(token -> isLatest(token, true, outcome)));
    }

    /** Never that of a card which has been replaced. It also removes the order's parked events. */
    private String takeToken(OpenStep step, RecoveryOutcome outcome, Stream<String> dropped) {
        Call next = step.state == null ? null : step.state.phase().next();
        Stream<String> inState = Stream.ofNullable(step.state)
                .flatMap(state -> Stream.concat(
                        Stream.ofNullable(state.request()),
                        Stream.ofNullable(state.phase().next()).map(CallRequest::in)))
                .map(CallRequest::paymentToken);
        Stream<String> parked = step.tx.takeParked(step.subject.key()).stream()
                .map(event -> Events.paymentTokenIn(new Message(step.subject, event)));
        return firstOf(Stream.of(inState, dropped, parked)
                .flatMap(tokens -> tokens)
                .filter(token -> isLatest(token, next != null && CardKeys.names(next.key(), token), outcome)));
    }

    /** @param isNew the card is known to replace another. If no provider has seen it, it is then later than all that one has */
    private static boolean isLatest(String token, boolean isNew, RecoveryOutcome outcome) {
        List<String> sent = outcome.getNewCardsList();
        String name = CardKeys.nameOf(token);
        return sent.isEmpty() || sent.getLast().equals(name) || (isNew && !sent.contains(name));
    }

    private String firstOf(Stream<String> tokens) {
        return tokens.filter(token -> isPayment() && !token.isEmpty())
                .findFirst()
                .orElse("");
    }

    static void divide(Transaction tx, Half half) {
        half.dropByBucket(tx, RECOVERING, ByteString.EMPTY);
    }
}
