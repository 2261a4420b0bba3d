package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Calls that come twice or late. */
final class KeyChecks {
    private static final int COPIES = 4;

    private KeyChecks() {}

    static void repeats(Caller caller) {
        for (Operation operation : caller.calls.role().undoable()) {
            Call call = caller.calls.first(operation);
            List<Reply> replies =
                    new ArrayList<>(Race.run(Duration.ZERO, Collections.nCopies(COPIES, () -> caller.send(call))));
            replies.add(caller.succeed(call));
            Map<String, String> verdict = caller.lookUp(call.order()).verdictOf(call);
            for (Reply reply : replies) {
                require(
                        LookUp.verdictIn(reply.json()).equals(verdict),
                        "%s has the verdict %s, but a copy of it got %s",
                        call,
                        verdict,
                        reply);
            }
        }
    }

    static void refusals(Caller caller) {
        Call call = caller.calls.first(caller.calls.role().undoable().getFirst());
        caller.succeed(call);
        Call invalid =
                new Call(call.operation(), call.key(), caller.calls.sample().naming(call.order()));
        List<Reply> replies = List.of(
                caller.sendOnce(invalid, AdapterClient.TIMEOUT),
                caller.send(call, caller.nextPosition(caller.drawFence())));
        for (Reply reply : replies) {
            require(
                    !reply.field("not_executed").equals(call.key()),
                    "%s has executed, but a later request under its key got %s",
                    call,
                    reply);
        }
    }

    static void closedKeys(Caller caller) {
        for (Call call : caller.calls.oneOfEach()) {
            require(
                    caller.close(call).verdictOf(call).isEmpty(),
                    "a look-up has a verdict for %s, which was never sent",
                    call);
            requireClosed(caller, call);
        }
    }

    static void overtakingUndos(Caller caller) {
        for (Operation operation : caller.calls.role().undoable()) {
            Call late = caller.calls.first(operation);
            caller.expect("an undo of a call that has not arrived", caller.calls.undo(late), "nothing");
            requireClosed(caller, late);
        }
    }

    static void unanswered(Caller caller) {
        for (Call call : caller.calls.oneOfEach()) {
            caller.close(call);
            caller.send(call);
            LookUp found = caller.lookUp(call.order());
            require(
                    found.showsUnanswered(call),
                    "%s passed the fence and was blocked, so it belongs in 'unanswered', but a look-up got %s",
                    call,
                    found.reply());
        }
    }

    /** The call arrives after its key was closed, and must leave no effect. */
    static void requireClosed(Caller caller, Call call) {
        caller.expect(call + ", whose key is closed,", call, "blocked");
        Map<String, String> verdict = caller.lookUp(call.order()).verdictOf(call);
        require(verdict.isEmpty(), "%s was closed with no verdict, and now has %s", call, verdict);
        if (caller.calls.role().undoable().contains(call.operation())) {
            caller.expect(
                    "the undo of " + call + ", which was closed with no verdict,", caller.calls.undo(call), "nothing");
        }
    }
}
