package larkspur.api;

import larkspur.events.v1.Address;
import larkspur.intake.v1.AskedAmendment;
import larkspur.intake.v1.PassWait;
import larkspur.platform.Feature;
import larkspur.spi.Bytes;

/** Reads the body of a pass. Only the order's shard can tell whether an amendment fits the order. */
final class PassInput {
    /** A null, as from a caller's unset variable, must not let the order go on as it was placed. */
    private static final JsonInput.Shape PASS = JsonInput.Shape.requiring()
            .allowing("note", "quantities", "adjustments", "ship_to")
            .refusingNull();

    private static final int MOST_NOTE_CHARACTERS = 255;

    private PassInput() {}

    static void read(JsonInput in, PassWait.Builder pass, Features features) {
        in.document(PASS, field -> {
            if (!field.equals("note")) {
                features.require(Feature.AMENDMENTS, field);
                readChange(in, field, pass.getAmendmentBuilder());
            } else if (!in.skipsNull()) {
                pass.getPassBuilder().setNote(in.freeText(MOST_NOTE_CHARACTERS));
            }
        });
    }

    private static void readChange(JsonInput in, String field, AskedAmendment.Builder asked) {
        switch (field) {
            case "quantities" ->
                in.array(OrderInput.MAX_LINES, () -> asked.addQuantities((int) in.integer(0, OrderInput.MAX_QUANTITY)));
            case "adjustments" -> {
                AdjustmentsInput adjustments = new AdjustmentsInput(in);
                asked.setAdjustments(adjustments.json()).setAdjustedBy(adjustments.sum());
            }
            default -> {
                MessageEncoder address = new MessageEncoder();
                OrderInput.readAddress(in, address);
                asked.setShipTo(Bytes.decode(Address.parser(), address.toByteString()));
            }
        }
    }
}
