package larkspur.conformance;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Makes up calls. Their orders and keys are random, and unlike those of any cluster. */
record Calls(Role role, SampleOrder sample) {
    /** The first call of a new order. */
    Call first(Operation operation) {
        return call(operation, CheckProviderCommand.ORDER_PREFIX + randomHex())
                .with("client_key_digest", randomHex() + randomHex());
    }

    /** The same under a new key, and with no digest, as when a hold is renewed. */
    Call again(Call first) {
        return call(first.operation(), first.order());
    }

    Call ofSameClientKey(Call other) {
        return first(other.operation())
                .with(
                        "client_key_digest",
                        other.body().path("client_key_digest").asString());
    }

    Call undo(Call made) {
        return call(made.operation().undo(), made.order()).with("of", made.key());
    }

    Call capture(Call hold) {
        return call(Operation.CAPTURE, hold.order()).with("of", hold.key());
    }

    Call resume(Call challenged) {
        return call(Operation.RESUME, challenged.order()).with("of", challenged.key());
    }

    /** A call of the same order. */
    Call after(Call earlier, Operation operation) {
        return call(operation, earlier.order());
    }

    Call refund(String order, long amount) {
        Call refund = call(Operation.REFUND, order);
        refund.body().put("refund", "ref_" + randomHex()).put("amount", amount);
        return refund;
    }

    /** A note needs no work of the provider behind the adapter, so a check can send many. */
    Call note(String reason) {
        Call note = undo(first(role.undoable().getLast()));
        sample.addMoney(note.body()).put("reason", reason).put("client_key_digest", randomHex() + randomHex());
        return note;
    }

    /** A valid call of each operation, none of which depends on another having been sent. */
    List<Call> oneOfEach() {
        List<Call> calls = new ArrayList<>();
        role.undoable().forEach(operation -> calls.addAll(List.of(first(operation), undo(first(operation)))));
        if (role == Role.PAYMENT) {
            calls.add(capture(first(Operation.AUTHORIZE)));
            calls.add(refund(first(Operation.AUTHORIZE).order(), sample.amount));
        } else {
            calls.add(first(Operation.CHECK));
            calls.add(after(first(Operation.BOOK), Operation.DISPATCH));
        }
        return calls;
    }

    static String randomHex() {
        return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }

    private Call call(Operation operation, String order) {
        return new Call(operation, order + "-" + randomHex(), sample.bodyOf(operation, order));
    }
}
