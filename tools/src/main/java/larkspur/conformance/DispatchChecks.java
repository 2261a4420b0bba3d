package larkspur.conformance;

import static larkspur.conformance.Violation.require;

import tools.jackson.databind.node.ObjectNode;

/** Booked goods wait for their dispatch. The check can't see a parcel, so it goes by what the adapter answers. */
final class DispatchChecks {
    private DispatchChecks() {}

    static void waiting(Caller caller) {
        Calls calls = caller.calls;
        Call booking = calls.first(Operation.BOOK);
        Reply booked = caller.succeed(booking);
        require(
                booked.field("awaits").equals("dispatch"),
                "a booking with dispatch_to needs \"awaits\": \"dispatch\", but got %s",
                booked);
        LookUp found = caller.lookUp(booking.order());
        require(
                "dispatch".equals(found.verdictOf(booking).get("awaits")),
                "a look-up must show that the booking awaits its dispatch, or a recovery never sends it, but got %s",
                found.reply());

        Call dispatch = calls.after(booking, Operation.DISPATCH);
        caller.succeed(dispatch);
        require(caller.close(dispatch).showsSuccessOf(dispatch), "a look-up leaves out %s", dispatch);
        caller.expect(
                "a second dispatch, which must ship nothing,", calls.after(booking, Operation.DISPATCH), "dispatched");

        Call undone = calls.first(Operation.BOOK);
        caller.expect("a dispatch of an order with no booking", calls.after(undone, Operation.DISPATCH), "nothing");
        caller.succeed(undone);
        caller.succeed(calls.undo(undone));
        caller.expect("a dispatch after an unbook", calls.after(undone, Operation.DISPATCH), "nothing");
    }

    /** Such a cluster may never send a dispatch, and adapters are upgraded before it is raised. */
    static void atVersion5(Caller caller) {
        Call booking = caller.calls.first(Operation.BOOK);
        ObjectNode body = booking.body();
        body.set("ship_to", body.remove("dispatch_to"));
        Reply booked = caller.succeed(booking);
        require(booked.field("awaits").isEmpty(), "a booking with ship_to must await nothing, but got %s", booked);
    }
}
