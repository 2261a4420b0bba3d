package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The verdicts of calls that arrive in order and are answered. */
final class OperationChecks {
    private OperationChecks() {}

    static void undos(Caller caller) {
        for (Operation operation : caller.calls.role().undoable()) {
            Call made = caller.calls.first(operation);
            Call undo = caller.calls.undo(made);
            List<Map<String, String>> answered = Stream.of(made, undo)
                    .map(call -> LookUp.verdictIn(caller.succeed(call).json()))
                    .toList();
            LookUp found = caller.lookUp(made.order());
            require(
                    found.showsSuccessOf(made)
                            && found.showsSuccessOf(undo)
                            && found.verdicts().stream()
                                    .map(LookUp::verdictIn)
                                    .toList()
                                    .equals(answered),
                    "%s and its undo were answered %s, but a look-up gives %s",
                    made,
                    answered,
                    found.verdicts());
        }
    }

    static void notes(Caller caller) {
        List<String> reasons = caller.calls.role() == Role.PAYMENT
                ? List.of("cancelled", "dismissed", "erased", "passed", "refund", "renewal")
                : List.of("cancelled", "dismissed", "erased", "passed", "shipment");
        for (String reason : reasons) {
            Call note = caller.calls.note(reason);
            caller.expect("a note", note, "nothing");
            LookUp found = caller.lookUp(note.order());
            require(
                    found.entryOf(note).path("reason").asString("").equals(reason),
                    "a look-up needs the note with its reason '%s', but got %s",
                    reason,
                    found.reply());
        }
    }

    static void holds(Caller caller) {
        Reply hold = caller.succeed(caller.calls.first(Operation.AUTHORIZE));
        try {
            require(
                    Instant.parse(hold.field("expires_at")).isAfter(ServiceChecks.adaptersTime(caller)),
                    "a new hold has already expired: %s",
                    hold);
        } catch (DateTimeException _) {
            throw new Violation("a hold needs an expires_at in RFC 3339, but got " + hold);
        }
        Call declined =
                caller.calls.first(Operation.AUTHORIZE).with("payment_token", caller.calls.sample().declinedToken);
        caller.expect("an authorize with --declined-token", declined, "declined");
        require(
                "declined".equals(caller.close(declined).verdictOf(declined).get("result")),
                "a look-up leaves out the decline of %s",
                declined);
        caller.expect("a capture after a decline", caller.calls.capture(declined), "no_hold");
    }

    static void captures(Caller caller) {
        Calls calls = caller.calls;
        caller.expect("a capture of an unknown hold", calls.capture(calls.first(Operation.AUTHORIZE)), "no_hold");

        Call voided = calls.first(Operation.AUTHORIZE);
        caller.succeed(voided);
        caller.succeed(calls.undo(voided));
        caller.expect("a capture of a voided hold", calls.capture(voided), "no_hold");

        Call captured = calls.first(Operation.AUTHORIZE);
        caller.succeed(captured);
        caller.succeed(calls.capture(captured));
        caller.expect("a void of a captured hold", calls.undo(captured), "already_captured");
    }

    static void refunds(Caller caller) {
        Calls calls = caller.calls;
        long total = calls.sample().amount;
        Call hold = calls.first(Operation.AUTHORIZE);
        caller.succeed(hold);
        caller.expect("a refund of an uncharged order", calls.refund(hold.order(), total), "not_refunded");
        caller.succeed(calls.capture(hold));
        Call half = calls.refund(hold.order(), total / 2);
        caller.succeed(half);
        caller.expect("a repeated refund", half, "refunded");
        caller.expect(
                "a refund of the other half, after the first was repeated,",
                calls.refund(hold.order(), total - total / 2),
                "refunded");
        require(caller.close(half).showsSuccessOf(half), "a look-up leaves out %s", half);
    }

    /** Nobody answers the challenge, so what follows a passed one is not checked. */
    static void challenges(Caller caller) {
        Calls calls = caller.calls;
        String token = calls.sample().challengedToken;
        caller.expect(
                "an authorize with --challenged-token and no shopper",
                calls.first(Operation.AUTHORIZE).with("payment_token", token),
                "declined");

        Call asked = calls.first(Operation.AUTHORIZE).with("payment_token", token);
        asked.body().put("interactive", true).put("return_url", "https://shop.example/return");
        Reply reply = caller.expect("an interactive authorize with --challenged-token", asked, "action_required");
        require(
                !reply.field("payment_reference").isEmpty(),
                "a storefront finds the challenge by its payment_reference, but got %s",
                reply);
        require(
                "action_required".equals(caller.close(asked).verdictOf(asked).get("result")),
                "a look-up leaves out the challenge of %s",
                asked);
        caller.expect("a resume of an open challenge", calls.resume(asked), "action_required");
        caller.expect("a second authorize beside an open challenge", calls.again(asked), "blocked");
        caller.succeed(calls.undo(asked));
        caller.expect("a resume after the void", calls.resume(asked), "declined");
        caller.succeed(calls.again(asked));
    }

    static void executeBefore(Caller caller) {
        Instant now = ServiceChecks.adaptersTime(caller);
        for (Operation operation : caller.calls.role().undoable()) {
            Reply timely = sendBefore(caller, caller.calls.first(operation), now.plus(Duration.ofHours(1)));
            require(timely.result().equals(operation.success), "a %s with an hour left got %s", operation, timely);
            Call late = caller.calls.first(operation);
            Reply reply = sendBefore(caller, late, now.minusMillis(750));
            require(
                    reply.result().equals("blocked"),
                    "a %s after its Execute-Before needs 'blocked', but got %s",
                    operation,
                    reply);
            KeyChecks.requireClosed(caller, late);
        }
    }

    private static Reply sendBefore(Caller caller, Call call, Instant deadline) {
        return caller.adapter.send(caller.request(call, caller.nextPosition(), "execute-before", deadline.toString()));
    }
}
