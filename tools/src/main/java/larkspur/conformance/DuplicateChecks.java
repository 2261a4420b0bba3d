package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Calls under new keys for what an order, or a client's key, has already. Nodes that have forgotten something send those. */
final class DuplicateChecks {
    private static final int RIVALS = 4;

    private DuplicateChecks() {}

    static void duplicates(Caller caller) {
        Calls calls = caller.calls;
        for (Operation operation : calls.role().undoable()) {
            Call first = calls.first(operation);
            String position = caller.nextPosition();
            Reply made = caller.send(first, position);
            require(made.result().equals(operation.success), "%s got %s", first, made);
            requireBlocked(caller, calls.again(first), first, position);
            requireBlocked(caller, calls.ofSameClientKey(first), first, position);
            if (operation == Operation.AUTHORIZE) {
                caller.succeed(calls.undo(first));
                Call renewal = calls.again(first);
                position = caller.nextPosition();
                caller.send(renewal, position);
                caller.succeed(calls.capture(renewal));
                caller.send(calls.undo(renewal));
                requireBlocked(caller, calls.ofSameClientKey(first), renewal, position);
            }
            race(caller, calls.first(operation));
        }
    }

    static void releasedGoods(Caller caller) {
        Call reservation = caller.calls.first(Operation.RESERVE);
        caller.succeed(reservation);
        Call release = caller.calls.undo(reservation);
        String position = caller.nextPosition();
        Reply released = caller.send(release, position);
        require(released.result().equals(Operation.RELEASE.success), "%s got %s", release, released);
        requireBlocked(caller, caller.calls.after(reservation, Operation.BOOK), release, position);
    }

    static void successors(Caller caller) {
        Calls calls = caller.calls;
        for (Operation operation : calls.role().undoable()) {
            Call first = calls.first(operation);
            for (Call call : List.of(first, calls.again(first), calls.ofSameClientKey(first))) {
                caller.succeed(call);
                caller.succeed(calls.undo(call));
            }
        }
    }

    private static void race(Caller caller, Call unsent) {
        List<Reply> replies = Race.run(
                Duration.ZERO,
                Stream.generate(() -> caller.calls.ofSameClientKey(unsent))
                        .limit(RIVALS)
                        .<Supplier<Reply>>map(call -> () -> caller.send(call))
                        .toList());
        require(
                replies.stream()
                                .filter(reply -> reply.result().equals(unsent.operation().success))
                                .count()
                        <= 1,
                "of orders that share a client_key_digest and %s at once, only one may succeed, but they got %s",
                unsent.operation(),
                replies);
    }

    private static void requireBlocked(Caller caller, Call second, Call standing, String position) {
        Reply reply = caller.expect(second + ", which duplicates " + standing + ",", second, "blocked");
        JsonNode named = reply.json().path("duplicate_of");
        require(
                Stream.of("order", "caller", "position")
                        .map(field -> named.path(field).asString(""))
                        .toList()
                        .equals(List.of(standing.order(), caller.name, position)),
                "duplicate_of needs the order, caller and position of %s, but %s got %s",
                standing,
                second,
                reply);
        KeyChecks.requireClosed(caller, second);
    }
}
