package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import tools.jackson.databind.node.ObjectNode;

/** Amended orders, which an adapter need not take. */
final class AmendmentChecks {
    private static final int MORE_THAN_IS_IN_STOCK = 1_000_000;

    private AmendmentChecks() {}

    static void amendments(Caller caller) {
        if (!caller.adapter.declares("amendments")) {
            return;
        }
        if (caller.calls.role() == Role.PAYMENT) {
            smallerCapture(caller);
        } else {
            smallerBooking(caller);
        }
    }

    /** No answer tells what was captured, but a provider refunds no more than that. */
    private static void smallerCapture(Caller caller) {
        Calls calls = caller.calls;
        long amended = calls.sample().amount / 2;
        Call hold = calls.first(Operation.AUTHORIZE);
        caller.succeed(hold);
        Call capture = calls.capture(hold);
        capture.body().put("amended", true).put("amount", amended);
        caller.expect("a capture of less than its hold", capture, "captured");
        caller.expect("a refund of an amended order", calls.refund(hold.order(), amended), "refunded");
        caller.expect(
                "a void of a hold that was captured in part, and refunded,", calls.undo(hold), "already_captured");
    }

    private static void smallerBooking(Caller caller) {
        Calls calls = caller.calls;
        Call reservation = calls.first(Operation.RESERVE);
        ((ObjectNode) reservation.body().put("partial", true).at("/lines/0")).put("quantity", MORE_THAN_IS_IN_STOCK);
        reservation
                .body()
                .withArrayProperty("lines")
                .addObject()
                .put("sku", calls.sample().sku)
                .put("quantity", 1);
        Reply reply = caller.send(reservation);
        if (reply.result().equals("out_of_stock")) {
            // A warehouse need not reserve in part.
            reservation = calls.first(Operation.RESERVE);
            reservation
                    .body()
                    .withArrayProperty("lines")
                    .addObject()
                    .put("sku", calls.sample().sku)
                    .put("quantity", 1);
            caller.succeed(reservation);
        } else if (!reply.result().equals("reserved")) {
            requirePart(caller, reservation, reply);
        }

        Call booking = calls.after(reservation, Operation.BOOK);
        booking.body()
                .put("amended", true)
                .withArrayProperty("lines")
                .addObject()
                .put("sku", calls.sample().sku)
                .put("quantity", 0);
        caller.expect("a booking with a dropped line", booking, "booked");
        caller.expect(
                "a check for the units that an amended booking must have freed",
                calls.first(Operation.CHECK),
                "in_stock");
    }

    private static void requirePart(Caller caller, Call reservation, Reply reply) {
        require(
                reply.result().equals("partly_reserved") && reply.field("short").matches("0:[0-9]{1,6}(,1:0)?|1:0"),
                "a partial reserve of too many units needs 'partly_reserved' with a short like 0:50, or 'out_of_stock', but got %s",
                reply);
        LookUp found = caller.lookUp(reservation.order());
        require(
                found.entryOf(reservation).path("short").asString("").equals(reply.field("short")),
                "a look-up must show what a reservation lacks, or a recovery cancels its order, but got %s",
                found.reply());
        caller.expect("a second reserve beside a partial one", caller.calls.again(reservation), "blocked");
    }
}
