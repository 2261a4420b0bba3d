package larkspur.intake.recovery;

import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.events.Effect;
import larkspur.events.Operation;
import larkspur.events.v1.RecoveryOutcome;
import larkspur.events.v1.Step;
import larkspur.events.v1.StepPlan;
import larkspur.events.v1.StepPlan.Action;
import larkspur.platform.Feature;
import larkspur.spi.Transaction;
import larkspur.spi.v1.Verdict;

/** What each step is to do for a recovered order. A step that is given no plan forgets the order. */
public final class StepPlans {
    private final Ledger ledger;
    private final Map<Effect, StepPlan> plans = new EnumMap<>(Effect.class);
    private final Set<Effect> dismissed = EnumSet.noneOf(Effect.class);
    private final Set<Effect> assumed = EnumSet.noneOf(Effect.class);

    public StepPlans(Ledger ledger) {
        this.ledger = ledger;
    }

    /** The step acts on the latest effect that it has made, whatever has become of that, or on a challenge that has followed it. */
    public void onLatest(Effect effect, Action action) {
        put(
                effect,
                action,
                mayStand(effect)
                        .or(() -> ledger.made(effect))
                        .map(Verdict::getKey)
                        .orElse(""));
    }

    public void call(Effect effect) {
        put(effect, Action.CALL, "");
    }

    /** An effect that stands is parked as a call in doubt, which is what it was to the shard. */
    public void park(Effect effect) {
        put(effect, Action.PARK, ledger.live(effect).map(Verdict::getKey).orElse(""));
    }

    /** The step keeps its effect, if that stands, until an event has it undone. */
    public void keep(Effect effect) {
        mayStand(effect).ifPresent(made -> put(effect, Action.KEEP, made.getKey()));
    }

    /** An operator has settled these steps' undos by other means, so they are not sent again, and nothing waits for them. */
    public void dismiss(Collection<Step> steps) {
        steps.forEach(step -> dismissed.add(Effect.of(step)));
    }

    /** The provider has no record of it, so the step undoes it by the key that it remembers. */
    public void assumeMade(Effect effect) {
        assumed.add(effect);
    }

    private void undo(Effect effect) {
        toUndo(effect).ifPresent(key -> put(effect, Action.UNDO, key));
    }

    /** Goods are released only once no booking exists, so while one stands stock waits for shipping's word. */
    public void undoAtWarehouse() {
        undo(Effect.BOOKING);
        undoAfterBooking(Effect.RESERVATION);
    }

    public void undoAfterBooking(Effect effect) {
        if (toUndo(Effect.BOOKING).isPresent()) {
            toUndo(effect).ifPresent(key -> put(effect, Action.KEEP, key));
        } else {
            undo(effect);
        }
    }

    public RecoveryOutcome.Builder outcome(Transaction tx) {
        RecoveryOutcome.Builder outcome = RecoveryOutcome.newBuilder().setTimeline(tx.timeline());
        for (Effect effect : Effect.values()) {
            outcome.addPlans(plans.getOrDefault(effect, StepPlan.getDefaultInstance()));
        }
        ledger.openCalls().forEach(open -> handOver(tx, open, outcome));
        return outcome;
    }

    /** Throws, and so leaves the order undecided, unless the step is to make, park or undo that very call, whatever has become of its key. */
    private static void handOver(Transaction tx, Verdict open, RecoveryOutcome.Builder outcome) {
        Optional<Effect> forward = Ledger.effectOf(open);
        Effect effect = forward.or(() -> Stream.of(Effect.values())
                        .filter(each -> each.undo.word().equals(open.getOperation()))
                        .findFirst())
                .orElse(Effect.HOLD);
        StepPlan.Builder plan = outcome.getPlansBuilder(List.of(Effect.values()).indexOf(effect));
        if ((plan.getAction() == Action.KEEP || plan.getAction() == Action.UNDO)
                && plan.getKey().equals(open.getKey())) {
            // The undo of a key closes it.
            return;
        }
        boolean capture = open.getOperation().equals(Operation.CAPTURE.word());
        // A step of release 0.5.0 would park its call without the open key.
        boolean mayPark = Feature.RESTORED.isOnAt(tx.clusterVersion());
        boolean fits = switch (plan.getAction()) {
            case CALL -> forward.isPresent();
            case PARK -> forward.isPresent() && mayPark;
            case CAPTURE -> capture;
            case PARK_CAPTURE -> capture && mayPark;
            case UNDO -> forward.isEmpty() && !capture;
            case FORGET, KEEP, UNRECOGNIZED -> false;
        };
        if (!fits || !plan.getOpenKey().isEmpty()) {
            throw new IllegalStateException("a provider gives no outcome of the key " + open.getKey());
        }
        plan.setOpenKey(open.getKey());
    }

    /** A call that has no outcome is undone like one that has made its effect. */
    private Optional<Verdict> mayStand(Effect effect) {
        return ledger.live(effect).or(() -> ledger.openCall(effect));
    }

    private Optional<String> toUndo(Effect effect) {
        return mayStand(effect)
                .map(Verdict::getKey)
                .or(() -> assumed.contains(effect) ? Optional.of("") : Optional.empty())
                .filter(_ -> !dismissed.contains(effect));
    }

    private void put(Effect effect, Action action, String key) {
        plans.put(effect, StepPlan.newBuilder().setAction(action).setKey(key).build());
    }
}
