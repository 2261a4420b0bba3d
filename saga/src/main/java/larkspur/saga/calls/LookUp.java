package larkspur.saga.calls;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.rules.Subject;
import larkspur.rules.v1.Verdict;
import larkspur.saga.calls.Provider.Answer;
import larkspur.saga.gate.Gate;
import org.jspecify.annotations.Nullable;

/** One look-up of a subject at several providers, with a permit from the gate of each. */
final class LookUp {

    private static final String OPERATION = "lookup";

    private record Leg(Provider provider, Gate.Permit permit) {}

    private final List<Leg> legs;

    private LookUp(List<Leg> legs) {
        this.legs = legs;
    }

    /** Null if any of the gates is shut. */
    static @Nullable LookUp tryAcquire(List<LedgerSource> sources, Gate.Lane lane, int throttles) {
        LookUp lookUp = new LookUp(new ArrayList<>());
        for (LedgerSource source : sources) {
            Gate.Permit permit = source.gate().circuit(OPERATION).tryAcquire(lane, throttles);
            if (permit == null) {
                lookUp.cancel();
                return null;
            }
            lookUp.legs.add(new Leg(source.provider(), permit));
        }
        return lookUp;
    }

    static boolean isDown(List<LedgerSource> sources) {
        return circuitsOf(sources).anyMatch(Gate.Circuit::isDown);
    }

    /** See {@link Gate.Circuit#heldFor}. */
    static Duration heldFor(List<LedgerSource> sources) {
        return circuitsOf(sources)
                .map(Gate.Circuit::heldFor)
                .max(Duration::compareTo)
                .orElse(Duration.ZERO);
    }

    /** Whether one of the gates holds look-ups back since its provider doesn't answer. */
    static boolean isHeldBack(List<LedgerSource> sources) {
        return isDown(sources) || !heldFor(sources).isZero();
    }

    private static Stream<Gate.Circuit> circuitsOf(List<LedgerSource> sources) {
        return sources.stream().map(source -> source.gate().circuit(OPERATION));
    }

    /** Gives back the permits that have not been used. */
    void cancel() {
        while (!legs.isEmpty()) {
            legs.removeFirst().permit.finish(Gate.Result.UNUSED);
        }
    }

    /** Asks one provider after another, and closes no key. It calls back with all their verdicts, or with the first failure. */
    void run(Subject subject, Consumer<Answer> then) {
        run(subject, new ArrayList<>(), then);
    }

    private void run(Subject subject, List<Verdict> verdicts, Consumer<Answer> then) {
        if (legs.isEmpty()) {
            then.accept(new Provider.Listed(verdicts));
            return;
        }
        Leg leg = legs.removeFirst();
        leg.permit.sent();
        leg.provider.lookUp(subject, answer -> {
            leg.permit.finish(CallAttempt.resultOf(answer));
            if (answer instanceof Provider.Listed listed) {
                verdicts.addAll(listed.verdicts());
                run(subject, verdicts, then);
            } else {
                cancel();
                then.accept(answer);
            }
        });
    }
}
