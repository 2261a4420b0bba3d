package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import larkspur.events.Decision;
import larkspur.intake.v1.Shipment;
import larkspur.spi.Bytes;
import larkspur.spi.v1.Verdict;

/**
 * Spells a shipment in the keys of its notes, since an adapter gives back little of a call but its key. So a look-up is enough to
 * bring back a shipment that a restore has lost.
 */
final class ShipmentNotes {
    /** With the order's id, the timeline and the tries, a key then has under 255 characters. That is 75 bytes of a shipment's texts. */
    private static final int DIGITS_IN_A_NOTE = 176;

    private static final Pattern NAME =
            Pattern.compile("-" + Decision.SHIPMENT.word() + "([0-9]{1,2})of([0-9]{1,2})-((?:[0-9a-f]{2})+)-try");

    private ShipmentNotes() {}

    /** The names of the notes' series of keys, in the order in which they are sent. Nearly every shipment has one. */
    static List<String> namesOf(Shipment shipment) {
        String digits = HexFormat.of().formatHex(shipment.toByteArray());
        int parts = countFor(shipment);
        return IntStream.range(0, parts)
                .mapToObj(part -> Decision.SHIPMENT.word() + (part + 1) + "of" + parts + "-"
                        + digits.substring(
                                part * DIGITS_IN_A_NOTE, Math.min(digits.length(), (part + 1) * DIGITS_IN_A_NOTE)))
                .toList();
    }

    static int countFor(Shipment shipment) {
        return Math.ceilDiv(2 * shipment.getSerializedSize(), DIGITS_IN_A_NOTE);
    }

    /** Those whose notes have all been answered, in the order of the answers. No other has been shown to anybody. */
    static List<Shipment> shipmentsIn(List<Verdict> calls) {
        List<Shipment> shipments = new ArrayList<>();
        List<String> parts = new ArrayList<>();
        for (Verdict call : calls) {
            Matcher name = NAME.matcher(call.getKey());
            if (call.getResult().isEmpty() || !name.find()) {
                continue;
            }
            int part = Integer.parseInt(name.group(1));
            if (part == 1) {
                parts.clear();
            }
            if (part == parts.size() + 1) {
                parts.add(name.group(3));
                if (part == Integer.parseInt(name.group(2))) {
                    shipments.add(Bytes.decode(Shipment.parser(), ByteString.fromHex(String.join("", parts))));
                }
            }
        }
        return shipments;
    }
}
