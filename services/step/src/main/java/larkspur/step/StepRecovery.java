package larkspur.step;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.events.CallRequest;
import larkspur.events.Events;
import larkspur.events.Operation;
import larkspur.events.OrderEvent.OrderPlaced;
import larkspur.events.OrderEvent.OrderRecovered;
import larkspur.events.OrderRef;
import larkspur.events.OrderWork;
import larkspur.events.v1.RecoveryOutcome;
import larkspur.events.v1.StepPlan;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.Message;
import larkspur.rules.Recoverable;
import larkspur.rules.Subject;
import larkspur.rules.Table;
import larkspur.rules.Transaction;
import larkspur.rules.UnreadableException;
import larkspur.step.v1.AwaitedCopies;
import larkspur.step.v1.StepRow.Phase;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a step's state of an order with the plan that intake has made for it in a recovery. Of the old state only the payment token
 * survives, which intake does not have.
 *
 * <p>One step may go on with the order before intake's outcome has reached another, which would then wipe out its own new work. So each
 * step passes the outcome on before anything else, and acts on whichever copy comes first.
 */
final class StepRecovery implements Recoverable {
    private static final Table<AwaitedCopies> COPIES = new Table<>('r', AwaitedCopies.getDefaultInstance());
    private static final int OUTCOME_TYPE = Events.typeOf(OrderRecovered.class);
    private static final int PLACED_TYPE = Events.typeOf(OrderPlaced.class);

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
    public void onDropped(Transaction tx, Message event) {
        OpenStep step = new OpenStep(rules, layout, OrderWork.on(tx, event));
        if (step.state == null) {
            authorizationIn(event)
                    .ifPresent(request -> step.enter(Phase.PARKED, step.newCall(Operation.AUTHORIZE, request)));
        }
    }

    @Override
    public void onDropped(Transaction tx, Subject subject, Call call) {
        if (call.operation() == Operation.AUTHORIZE) {
            new OpenStep(rules, layout, new OrderWork(tx, subject, call.replay())).enter(Phase.PARKED, call);
        }
    }

    @Override
    public void onOutcome(Transaction tx, Message event) {
        OrderRecovered recovered = (OrderRecovered) Events.open(event);
        if (isFirstCopy(tx, event.subject(), recovered.outcome())) {
            OrderWork work = OrderWork.on(tx, event);
            work.publish(recovered);
            replace(new OpenStep(rules, layout, work), recovered.outcome());
        }
    }

    /** There is one from intake and one from each other step. */
    private static boolean isFirstCopy(Transaction tx, Subject order, RecoveryOutcome outcome) {
        AwaitedCopies awaited = COPIES.get(tx, order.key());
        boolean first = awaited == null || awaited.getTimeline() < outcome.getTimeline();
        int left = (awaited == null || first ? outcome.getPlansCount() : awaited.getLeft()) - 1;
        AwaitedCopies next = AwaitedCopies.newBuilder()
                .setTimeline(outcome.getTimeline())
                .setLeft(left)
                .build();
        if (left == 0) {
            COPIES.delete(tx, order.key());
        } else if (awaited == null) {
            COPIES.insert(tx, order.key(), next);
        } else {
            COPIES.put(tx, order.key(), next);
        }
        return first;
    }

    private void replace(OpenStep step, RecoveryOutcome outcome) {
        StepPlan plan = outcome.getPlans(rules.step().getNumber());
        Operation forward = rules.effect().operation;
        String token = tokenOf(step, outcome);
        CallRequest request = forward == Operation.AUTHORIZE
                ? CallRequest.toPay(outcome.getTotal(), outcome.getCurrency(), token, outcome.getKeyDigest())
                : CallRequest.onHoldUntil(outcome.getHoldExpiresAt());
        CallKey made = keyOf(step, plan);
        // Keys name the timeline, so their counts begin again.
        step.tries = StepState.Tries.NONE;
        step.hold = StepState.Hold.NONE.heldIn(step.replay - (outcome.getMayRenew() ? 1 : 0));
        CallRequest kept = token.isEmpty() ? null : CallRequest.toPay(outcome.getTotal(), outcome.getCurrency(), token);
        switch (plan.getAction()) {
            case FORGET -> step.remove();
            case KEEP -> keep(step, made, kept);
            case CALL -> {
                step.submit(step.newCall(forward, request));
                step.enter(Phase.CALLING, null);
            }
            case PARK ->
                park(step, step.newCall(forward, request), plan.getKey().isEmpty() ? null : made);
            case CAPTURE -> {
                keep(step, made, kept);
                step.submit(capture(step, made, outcome));
                step.amend(Phase.FOLLOWING_UP, null, null);
            }
            case PARK_CAPTURE -> {
                keep(step, made, kept);
                step.amend(Phase.FOLLOWING_UP, null, capture(step, made, outcome));
            }
            case UNDO -> step.undo(made, Phase.FOLLOWING_UP, null);
            case UNRECOGNIZED -> throw new UnreadableException("a plan that this version doesn't know");
        }
    }

    private static void keep(OpenStep step, CallKey made, @Nullable CallRequest request) {
        step.save(new StepState(Phase.DONE, made, request, null, null, 0, step.tries, step.hold));
    }

    private void park(OpenStep step, Call next, @Nullable CallKey inDoubt) {
        if (inDoubt == null) {
            step.enter(Phase.PARKED, next);
        } else if (rules.isRepeatable()) {
            step.undo(inDoubt, Phase.REVERSING, next);
        } else {
            step.enter(Phase.PARKED, next.withKey(inDoubt).withDoubt(true));
        }
    }

    private static Call capture(OpenStep step, CallKey hold, RecoveryOutcome outcome) {
        step.hold = step.hold.ofConfirmedOrder();
        return step.newCall(
                Operation.CAPTURE,
                CallRequest.toPay(outcome.getTotal(), outcome.getCurrency(), "").aimedAt(hold));
    }

    /** A plan names no key if the provider has lost the call, and the step's own is then the best there is. */
    private CallKey keyOf(OpenStep step, StepPlan plan) {
        if (plan.getKey().isEmpty()) {
            return Objects.requireNonNullElse(step.state == null ? null : step.state.made(), CallKey.after(0));
        }
        return CallKey.parse(plan.getKey(), new OrderRef(step.subject.key()).id(), rules.effect().operation);
    }

    /** Also removes the order's parked events. */
    private String tokenOf(OpenStep step, RecoveryOutcome outcome) {
        StepState state = step.state;
        Stream<CallRequest> inState = state == null
                ? Stream.empty()
                : Stream.concat(
                        Stream.ofNullable(state.request()),
                        Stream.ofNullable(state.parked()).map(CallRequest::in));
        Stream<CallRequest> inEvents = step.tx.takeParked(step.subject.key()).stream()
                .flatMap(parked -> authorizationIn(new Message(step.subject, parked)).stream());
        return Stream.concat(inState, inEvents)
                .map(CallRequest::paymentToken)
                .filter(token -> !token.isEmpty())
                .findFirst()
                .orElse(rules.effect().operation == Operation.AUTHORIZE ? outcome.getPaymentToken() : "");
    }

    private static Optional<CallRequest> authorizationIn(Message event) {
        try {
            return event.type() == PLACED_TYPE && Events.open(event) instanceof OrderPlaced placed
                    ? Optional.of(CallRequest.toPay(placed.total(), placed.currency(), placed.paymentToken()))
                    : Optional.empty();
        } catch (UnreadableException _) {
            return Optional.empty();
        }
    }
}
