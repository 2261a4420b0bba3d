package larkspur.intake.changes;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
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
public final class ShipmentNotes {
    /** With the order's id, the timeline and the tries, a key then has under 255 characters. That is 75 bytes of a shipment's texts. */
    private static final int DIGITS_IN_A_NOTE = 176;

    private static final Pattern NAME = Pattern.compile("(?<place>-p[0-9]+)?-" + Decision.SHIPMENT.word()
            + "(?<part>[0-9]{1,2})of(?<parts>[0-9]{1,2})-(?<digits>(?:[0-9a-f]{2})+)-try");

    private record Piece(boolean hasPlace, int part, int parts, String digits, ByteString memo) {}

    private ShipmentNotes() {}

    /** The names of the notes' series of keys, in the order in which they are sent. Nearly every shipment has one. */
    static List<String> namesOf(Shipment shipment) {
        String digits = HexFormat.of().formatHex(spelt(shipment).toByteArray());
        int parts = countFor(shipment);
        return IntStream.range(0, parts)
                .mapToObj(part -> Decision.SHIPMENT.word() + (part + 1) + "of" + parts + "-"
                        + digits.substring(
                                part * DIGITS_IN_A_NOTE, Math.min(digits.length(), (part + 1) * DIGITS_IN_A_NOTE)))
                .toList();
    }

    /**
     * Two shipments can have a later note of the same name, which the warehouse would store only once. So a note's keys begin with
     * its shipment's place in the order's list. Release 0.4.0 passes over that when it reads one.
     */
    static String seriesOf(String name, int place) {
        return "p" + place + "-" + name;
    }

    static int countFor(Shipment shipment) {
        return Math.ceilDiv(2 * spelt(shipment).getSerializedSize(), DIGITS_IN_A_NOTE);
    }

    /** Those whose notes have all been answered, in the order of the answers. No other has been added to its order. */
    public static List<Shipment> shipmentsIn(List<Verdict> calls) {
        List<Piece> pieces = calls.stream()
                .filter(call -> !call.getResult().isEmpty())
                .flatMap(call -> NAME.matcher(call.getKey())
                        .results()
                        .map(name -> new Piece(
                                name.group("place") != null,
                                Integer.parseInt(name.group("part")),
                                Integer.parseInt(name.group("parts")),
                                name.group("digits"),
                                call.getMemo())))
                .toList();
        List<Shipment> shipments = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= pieces.size(); end++) {
            if (end == pieces.size() || pieces.get(end).part() == 1) {
                assemble(pieces.subList(start, end), pieces.subList(0, start)).ifPresent(shipments::add);
                start = end;
            }
        }
        return shipments;
    }

    /** What its notes keep besides what their keys spell. */
    static ByteString memoOf(Shipment shipment) {
        return Shipment.newBuilder()
                .addAllLines(shipment.getLinesList())
                .setAddedAt(shipment.getAddedAt())
                .build()
                .toByteString();
    }

    private static Shipment spelt(Shipment shipment) {
        return Shipment.newBuilder()
                .setKeyDigest(shipment.getKeyDigest())
                .setCarrier(shipment.getCarrier())
                .setTrackingNumber(shipment.getTrackingNumber())
                .build();
    }

    /** Release 0.4.0 named no place. A piece that one of its shipments lacks is an earlier shipment's, if just one of those fits. */
    private static Optional<Shipment> assemble(List<Piece> own, List<Piece> earlier) {
        Piece first = own.getFirst();
        List<String> spellings = List.of("");
        for (int part = 1; part <= first.parts(); part++) {
            if (spellings.size() != 1) {
                return Optional.empty();
            }
            List<String> found = digitsOf(own, part, first.parts());
            if (found.isEmpty() && part > 1 && !first.hasPlace()) {
                found = digitsOf(earlier, part, first.parts());
            }
            spellings = found.stream().map(spellings.getFirst()::concat).toList();
        }
        List<Shipment> fitting =
                spellings.stream().flatMap(digits -> parse(digits).stream()).toList();
        return fitting.size() == 1
                ? Optional.of(fitting.getFirst().toBuilder()
                        .mergeFrom(Bytes.decode(Shipment.parser(), first.memo()))
                        .build())
                : Optional.empty();
    }

    private static List<String> digitsOf(List<Piece> pieces, int part, int parts) {
        return pieces.stream()
                .filter(piece -> piece.part() == part && piece.parts() == parts)
                .map(Piece::digits)
                .distinct()
                .toList();
    }

    /** A shipment holds the lengths of its texts, so a last piece of another length gives nothing. */
    private static Optional<Shipment> parse(String digits) {
        try {
            return Optional.of(Shipment.parseFrom(ByteString.fromHex(digits)))
                    .filter(shipment -> shipment.getUnknownFields().isEmpty());
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }
}
