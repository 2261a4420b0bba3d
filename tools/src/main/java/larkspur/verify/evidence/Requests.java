package larkspur.verify.evidence;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import larkspur.load.v1.AskedAmendment;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Place;
import larkspur.simulators.v1.Call;

/** Puts what a shopper asked for and what a provider was asked for into the same terms. */
public final class Requests {
    private Requests() {}

    public static boolean same(Place one, Place other) {
        return one.getContents().equals(other.getContents())
                && one.getPaymentToken().equals(other.getPaymentToken());
    }

    public static long total(Contents contents) {
        long total = 0;
        for (Contents.Line line : contents.getLinesList()) {
            total += line.getQuantity() * line.getUnitPrice();
        }
        for (Contents.Adjustment adjustment : contents.getAdjustmentsList()) {
            total += adjustment.getAmount();
        }
        return total;
    }

    public static Contents amended(Contents contents, AskedAmendment asked) {
        Contents.Builder amended = contents.toBuilder();
        for (int line = 0; line < Math.min(asked.getQuantitiesCount(), contents.getLinesCount()); line++) {
            amended.getLinesBuilder(line).setQuantity(asked.getQuantities(line));
        }
        if (asked.getReplacesAdjustments()) {
            amended.clearAdjustments().addAllAdjustments(asked.getAdjustmentsList());
        }
        return (asked.hasShipTo() ? amended.setShipTo(asked.getShipTo()) : amended).build();
    }

    /** What a reservation has taken, by SKU. */
    public static Map<String, Long> reserved(Call reservation) {
        Call.Builder held = reservation.toBuilder();
        if (reservation.getResult().equals("partly_reserved")) {
            for (String entry : reservation.getShortLines().split(",", -1)) {
                String[] numbers = entry.split(":", -1);
                held.setQuantities(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
            }
        }
        return units(held.build());
    }

    /** By SKU, since two lines of one SKU may be sent on as one. */
    public static Map<String, Long> units(Contents contents) {
        Map<String, Long> units = new TreeMap<>();
        contents.getLinesList().forEach(line -> units.merge(line.getSku(), (long) line.getQuantity(), Long::sum));
        return units;
    }

    public static Map<String, Long> units(Call call) {
        Map<String, Long> units = new TreeMap<>();
        for (int i = 0; i < call.getQuantitiesCount(); i++) {
            units.merge(call.getSkus(i), (long) call.getQuantities(i), Long::sum);
        }
        return units;
    }

    /** As {@link Call#getShipToList} has it. */
    public static List<String> address(Contents.Address to) {
        List<String> all = List.of(
                to.getName(),
                to.getLine1(),
                to.getLine2(),
                to.getCity(),
                to.getRegion(),
                to.getPostalCode(),
                to.getCountry(),
                to.getPhone(),
                to.getEmail());
        return to.getPhone().isEmpty() && to.getEmail().isEmpty() ? all.subList(0, all.size() - 2) : all;
    }

    /** Whether a forward call has the metadata of the order and of each line. */
    public static boolean hasMetadataOf(Contents asked, Call call) {
        for (int i = 0; i < asked.getLinesCount(); i++) {
            Map<String, String> sent =
                    i < call.getLineDetailsCount() ? call.getLineDetails(i).getMetadataMap() : Map.of();
            if (!sent.equals(asked.getLines(i).getMetadataMap())) {
                return false;
            }
        }
        return call.getMetadataMap().equals(asked.getMetadataMap());
    }

    /** As {@link Call#getAdjustmentsList} has them. */
    public static List<Call.Adjustment> adjustments(Contents contents) {
        return contents.getAdjustmentsList().stream()
                .map(each -> Call.Adjustment.newBuilder()
                        .setKind(each.getKind())
                        .setAmount(each.getAmount())
                        .setLabel(each.getLabel())
                        .build())
                .toList();
    }
}
