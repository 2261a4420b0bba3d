package larkspur.step;

import static larkspur.events.v1.Event.KindCase.FOLLOW_UP_PARKED;
import static larkspur.events.v1.Event.KindCase.FOUND_CALLED_OFF;
import static larkspur.events.v1.Event.KindCase.OUTAGE_TICKED;
import static larkspur.events.v1.Event.KindCase.STEP_DELAYED;
import static larkspur.events.v1.Event.KindCase.STEP_PARKED;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import larkspur.events.Events;
import larkspur.events.Holds;
import larkspur.events.Ledger;
import larkspur.events.OrderRef;
import larkspur.events.OrderWork;
import larkspur.events.Reactions;
import larkspur.events.Steps;
import larkspur.events.v1.Event;
import larkspur.events.v1.Event.KindCase;
import larkspur.events.v1.OutageTicked;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Replayed;
import larkspur.events.v1.StepDelayed;
import larkspur.rules.Caller;
import larkspur.rules.Notice;
import larkspur.rules.Transaction;
import larkspur.rules.UnreadableException;
import larkspur.rules.v1.Call;
import larkspur.rules.v1.Envelope;
import larkspur.rules.v1.OutageClock;
import larkspur.rules.v1.Verdict;

/** Makes a service of a step's rules, by adding what every step does when it is delayed, parked or replayed. */
public final class StepService implements Caller {
    private final StepRules rules;
    private final KindCase replayed;
    private final Reactions reactions = new Reactions();

    public StepService(StepRules rules) {
        this.rules = rules;
        this.replayed = Steps.replayedKind(rules.step());
        reactions.on(rules.startsOn(), (work, event) -> errand(work).start(rules.request(event)));
        reactions.on(replayed, (work, event) -> replay(work, Steps.replayedIn(rules.step(), event)));
        rules.followUps()
                .forEach((kind, handler) -> reactions.on(kind, (work, event) -> handler.accept(errand(work), event)));
    }

    @Override
    public String name() {
        return Steps.service(rules.step());
    }

    @Override
    public int number() {
        return rules.step().getNumber();
    }

    @Override
    public Set<Integer> publishes() {
        Set<KindCase> kinds = EnumSet.of(STEP_DELAYED, STEP_PARKED, FOLLOW_UP_PARKED, FOUND_CALLED_OFF, OUTAGE_TICKED);
        kinds.addAll(rules.publishes());
        return Events.types(kinds);
    }

    @Override
    public Set<Integer> reactsTo() {
        return reactions.types();
    }

    @Override
    public String forwardOperation() {
        return rules.operations().forward();
    }

    @Override
    public List<String> followUpOperations() {
        return rules.operations().followUps();
    }

    @Override
    public void onEvent(Transaction tx, Notice event) {
        reactions.handle(tx, event);
    }

    @Override
    public void onParked(Transaction tx, Envelope event, String error) {
        Errand errand = errand(OrderWork.on(tx, new Notice(event)));
        boolean holdsOrderUp = Events.is(event, rules.startsOn())
                ? errand.isNew()
                : replayIn(event)
                        .filter(replay -> errand.isToRenew(replay)
                                || (replay.getResume() && (errand.isParked() || hasParkedStart(tx, event))))
                        .isPresent();
        if (holdsOrderUp) {
            errand.announceParked(Reason.PROCESSING_ERROR, error);
        } else {
            errand.announceFollowUpParked(Reason.PROCESSING_ERROR, error);
        }
    }

    @Override
    public void onVerdict(Transaction tx, Call call, Verdict verdict) {
        errand(tx, call).decide(call, verdict);
    }

    @Override
    public void onInvalid(Transaction tx, Call call, String error) {
        parkForOperator(tx, call, error, false);
    }

    @Override
    public void onUnusable(Transaction tx, Call call, String error) {
        parkForOperator(tx, call, error, true);
    }

    @Override
    public void onExpired(Transaction tx, Call call) {
        errand(tx, call).expire(call);
    }

    @Override
    public Optional<Call> reconcile(Transaction tx, Call call, List<Verdict> verdicts) {
        return errand(tx, call).reconcile(call, new Ledger(verdicts));
    }

    @Override
    public void onAbandoned(Transaction tx, Call call, String error) {
        errand(tx, call).park(call, Steps.unavailable(rules.step()), error);
    }

    @Override
    public void onDelayed(Transaction tx, Call call, Duration failingFor, Duration nextAttemptIn) {
        work(tx, call)
                .publish(Event.newBuilder()
                        .setStepDelayed(StepDelayed.newBuilder()
                                .setStep(rules.step())
                                .setFailingMillis(failingFor.toMillis())
                                .setNextAttemptAt(tx.wallMillis() + nextAttemptIn.toMillis())));
    }

    @Override
    public void onOutage(Transaction tx, OutageClock clock) {
        OutageTicked.Builder tick =
                OutageTicked.newBuilder().setStep(rules.step()).setClock(clock);
        tx.publish(Events.notice(Event.newBuilder().setOutageTicked(tick), ByteString.EMPTY, 0, "", false));
    }

    private void parkForOperator(Transaction tx, Call call, String error, boolean inDoubt) {
        if (call.getOperation().equals(forwardOperation())) {
            errand(tx, call).park(call, Reason.PROCESSING_ERROR, error);
        } else {
            errand(tx, call).refuse(call, error, inDoubt);
        }
    }

    private void replay(OrderWork work, Replayed replay) {
        for (Envelope parked : work.tx().takeParked(work.order().key())) {
            // This replay stands in for earlier ones, and an order that is not resuming has ended and must not start.
            boolean stale = Events.is(parked, replayed) || (Events.is(parked, rules.startsOn()) && !replay.getResume());
            if (!stale) {
                Envelope again =
                        replay.hasHoldExpiresAt() ? Holds.withExpiry(parked, replay.getHoldExpiresAt()) : parked;
                work.tx().redeliver(again.toBuilder().setReplay(work.replay()).build());
            }
        }
        if (replay.getDismiss()) {
            errand(work).dismiss();
        } else {
            errand(work).replay(replay);
        }
    }

    /** One that can't be read is taken to ask for everything. A replay of follow-ups alone holds nothing up. */
    private Optional<Replayed> replayIn(Envelope event) {
        try {
            return Events.is(event, replayed)
                    ? Optional.of(Steps.replayedIn(rules.step(), Events.open(new Notice(event))))
                    : Optional.empty();
        } catch (UnreadableException _) {
            return Optional.of(
                    Replayed.newBuilder().setResume(true).setRenewHold(true).build());
        }
    }

    private boolean hasParkedStart(Transaction tx, Envelope event) {
        return tx.parked(event.getSubject()).stream().anyMatch(parked -> Events.is(parked, rules.startsOn()));
    }

    private Errand errand(OrderWork work) {
        return new Errand(rules, work);
    }

    private Errand errand(Transaction tx, Call call) {
        return errand(work(tx, call));
    }

    private static OrderWork work(Transaction tx, Call call) {
        return new OrderWork(tx, new OrderRef(call.getSubject()), call.getReplay(), call.getTraceparent(), false);
    }
}
