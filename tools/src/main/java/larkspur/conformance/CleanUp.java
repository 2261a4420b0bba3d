package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.util.ArrayList;
import java.util.List;

/** Undoes the holds, reservations and bookings that a check has left, and refunds its charges. */
final class CleanUp {
    private CleanUp() {}

    /** Returns a line for each order that it could not take back. */
    static List<String> after(Caller caller) {
        List<String> left = new ArrayList<>();
        for (Call call : caller.sent()) {
            try {
                if (caller.calls.role().undoable().contains(call.operation())) {
                    takeBack(caller, call);
                }
            } catch (Violation violation) {
                left.add("take order %s back by hand: %s".formatted(call.order(), violation.getMessage()));
            }
        }
        return left;
    }

    /** Sends the undo whatever a look-up says, since a faulty adapter may deny a call that has executed. */
    private static void takeBack(Caller caller, Call made) {
        Reply undone = caller.send(caller.calls.undo(made));
        require(undone.hasVerdict(), "its undo got %s", undone);
        LookUp found = caller.lookUp(made.order());
        long charged = Math.min(caller.calls.sample().amount, total(caller, found, Operation.CAPTURE));
        long owed =
                (undone.result().equals("already_captured") && charged == 0 ? caller.calls.sample().amount : charged)
                        - total(caller, found, Operation.REFUND);
        if (owed > 0) {
            caller.succeed(caller.calls.refund(made.order(), owed));
        }
    }

    private static long total(Caller caller, LookUp found, Operation operation) {
        return caller.sent().stream()
                .filter(call -> call.operation() == operation && found.showsSuccessOf(call))
                .mapToLong(call -> call.body().path("amount").asLong())
                .sum();
    }
}
