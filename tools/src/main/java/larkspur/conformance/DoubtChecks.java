package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Calls that are in doubt when their keys are closed. Either outcome is right, as long as every answer agrees on it and later calls find
 * the provider in that state.
 */
final class DoubtChecks {
    /** Each round makes real holds or bookings, so there are few. */
    private static final int ROUNDS = 12;

    /** Sends a call and closes its key, and returns what the look-up said. */
    private interface Disturbance {
        LookUp apply(Caller caller, Call call, Duration delay);
    }

    private DoubtChecks() {}

    static void lostAnswers(Caller caller) {
        disturbEachOperation(caller, DoubtChecks::hangUp);
    }

    static void racingLookUps(Caller caller) {
        disturbEachOperation(caller, DoubtChecks::race);
    }

    private static LookUp hangUp(Caller caller, Call call, Duration delay) {
        Reply reply = caller.sendOnce(call, delay);
        return requireAgreement(call, reply, caller.close(call));
    }

    private static LookUp race(Caller caller, Call call, Duration delay) {
        Supplier<Reply> close = () -> {
            LockSupport.parkNanos(delay.toNanos());
            return caller.close(call).reply();
        };
        List<Reply> replies =
                Race.run(delay.dividedBy(2), List.of(() -> caller.sendOnce(call, AdapterClient.TIMEOUT), close, close));
        Map<String, String> one = new LookUp(replies.get(1)).verdictOf(call);
        LookUp other = new LookUp(replies.get(2));
        require(
                one.equals(other.verdictOf(call)),
                "two look-ups closed %s. One gave the verdict %s, and the other %s",
                call,
                one,
                other.verdictOf(call));
        return requireAgreement(call, replies.getFirst(), other);
    }

    private static LookUp requireAgreement(Call call, Reply reply, LookUp closed) {
        Map<String, String> verdict = closed.verdictOf(call);
        boolean denied =
                reply.result().equals("blocked") || reply.field("not_executed").equals(call.key());
        require(
                reply.hasVerdict() ? LookUp.verdictIn(reply.json()).equals(verdict) : !denied || verdict.isEmpty(),
                "%s got %s, but the look-up that closed its key gave %s",
                call,
                reply,
                verdict.isEmpty() ? "no verdict" : verdict);
        return closed;
    }

    /** The delays fall from the time that the operation takes when it is left alone to a thirtieth of that, since a first call is often slow. */
    private static void disturbEachOperation(Caller caller, Disturbance disturbance) {
        Role role = caller.calls.role();
        for (Operation operation : role == Role.PAYMENT
                ? List.of(Operation.AUTHORIZE, Operation.CAPTURE, Operation.REFUND)
                : role.undoable()) {
            Trial calm = Trial.of(caller, operation);
            Duration usual = Race.time(() -> caller.succeed(calm.call()));
            require(
                    caller.close(calm.call()).showsSuccessOf(calm.call()),
                    "%s was answered, but the look-up that closed its key has no such verdict",
                    calm.call());
            calm.requireEffect(caller);

            List<Trial> closed = new ArrayList<>();
            Duration delay = usual;
            for (int round = 1; round <= ROUNDS; round++) {
                delay = delay.multipliedBy(3).dividedBy(4);
                Trial trial = Trial.of(caller, operation);
                LookUp found = disturbance.apply(caller, trial.call(), delay);
                if (found.verdictOf(trial.call()).isEmpty()) {
                    closed.add(trial);
                } else {
                    require(
                            found.showsSuccessOf(trial.call()),
                            "%s should succeed or be closed, but has the verdict %s",
                            trial.call(),
                            found.verdictOf(trial.call()));
                    trial.requireEffect(caller);
                }
            }
            // A call that the adapter has wrongly left running gets the time to finish.
            LockSupport.parkNanos(usual.multipliedBy(2).toNanos());
            closed.forEach(trial -> trial.requireNoEffect(caller));
        }
    }

    /** A call that is ready to succeed, and its order's first call, which may be the same one. */
    private record Trial(Call first, Call call) {
        static Trial of(Caller caller, Operation operation) {
            Calls calls = caller.calls;
            if (calls.role().undoable().contains(operation)) {
                Call call = calls.first(operation);
                return new Trial(call, call);
            }
            Call hold = calls.first(Operation.AUTHORIZE);
            caller.succeed(hold);
            if (operation == Operation.CAPTURE) {
                return new Trial(hold, calls.capture(hold));
            }
            caller.succeed(calls.capture(hold));
            return new Trial(hold, calls.refund(hold.order(), calls.sample().amount));
        }

        /** No call can show that a refund was paid. */
        void requireEffect(Caller caller) {
            if (call.operation() != Operation.REFUND) {
                Call undo = caller.calls.undo(first);
                caller.expect(
                        "an undo after " + call + ", which a look-up says has executed,",
                        undo,
                        call.operation() == Operation.CAPTURE ? "already_captured" : undo.operation().success);
            }
        }

        void requireNoEffect(Caller caller) {
            KeyChecks.requireClosed(caller, call);
            String after = " after " + call + ", which was closed with no verdict,";
            if (call.operation() == Operation.CAPTURE) {
                caller.expect("a void" + after, caller.calls.undo(first), "voided");
            } else if (call.operation() == Operation.REFUND) {
                caller.expect(
                        "a full refund" + after,
                        caller.calls.refund(call.order(), caller.calls.sample().amount),
                        "refunded");
            }
        }
    }
}
