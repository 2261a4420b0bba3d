package larkspur.simulators;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import larkspur.simulators.v1.Call;
import org.jspecify.annotations.Nullable;

/** A call's lines, adjustments, metadata and address, to and from their stored form. What a call lacks takes no room. */
final class CallBaskets {
    private static final List<String> ADDRESS =
            List.of("name", "line1", "line2", "city", "region", "postal_code", "country", "phone", "email");
    private static final List<String> POSTAL_ADDRESS = ADDRESS.subList(0, ADDRESS.indexOf("phone"));

    private CallBaskets() {}

    static void store(Contents contents, Call.Builder call) {
        if (contents.lines() != null) {
            storeLines(contents.lines(), call);
        }
        for (Contents.Adjustment adjustment :
                requireNonNullElse(contents.adjustments(), List.<Contents.Adjustment>of())) {
            if (adjustment != null) {
                call.addAdjustmentsBuilder()
                        .setKind(Calls.text(adjustment.kind()))
                        .setAmount(adjustment.amount())
                        .setLabel(Calls.text(adjustment.label()));
            }
        }
        copy(contents.metadata(), call::putMetadata);
        Map<String, String> address = contents.address();
        if (address != null) {
            (address.containsKey("phone") || address.containsKey("email") ? ADDRESS : POSTAL_ADDRESS)
                    .forEach(field -> call.addShipTo(Calls.text(address.get(field))));
        }
    }

    static @Nullable List<Contents.Line> lines(Call call) {
        return call.getSkusCount() == 0
                ? null
                : IntStream.range(0, call.getSkusCount())
                        .mapToObj(i -> line(call, i))
                        .toList();
    }

    static @Nullable List<Contents.Adjustment> adjustments(Call call) {
        return call.getAdjustmentsCount() == 0
                ? null
                : call.getAdjustmentsList().stream()
                        .map(each ->
                                new Contents.Adjustment(each.getKind(), each.getAmount(), Calls.given(each.getLabel())))
                        .toList();
    }

    static @Nullable SortedMap<String, String> metadata(Map<String, String> stored) {
        return stored.isEmpty() ? null : new TreeMap<>(stored);
    }

    static @Nullable Map<String, String> address(Call call) {
        Map<String, String> address = new HashMap<>();
        for (int i = 0; i < call.getShipToCount(); i++) {
            if (!call.getShipTo(i).isEmpty()) {
                address.put(ADDRESS.get(i), call.getShipTo(i));
            }
        }
        return call.getShipToCount() == 0 ? null : address;
    }

    private static void storeLines(List<Contents.Line> lines, Call.Builder call) {
        boolean detailed = false;
        for (Contents.Line line : lines) {
            if (line != null) {
                call.addSkus(Calls.text(line.sku())).addQuantities(line.quantity());
                detailed |= line.metadata() != null || line.unitPrice() != null;
            }
        }
        for (Contents.Line line : lines) {
            if (detailed && line != null) {
                Call.LineDetails.Builder details = call.addLineDetailsBuilder();
                copy(line.metadata(), details::putMetadata);
                if (line.unitPrice() != null) {
                    details.setUnitPrice(line.unitPrice());
                }
            }
        }
    }

    private static Contents.Line line(Call call, int index) {
        Call.LineDetails details =
                call.getLineDetailsCount() == 0 ? Call.LineDetails.getDefaultInstance() : call.getLineDetails(index);
        return new Contents.Line(
                call.getSkus(index),
                call.getQuantities(index),
                details.hasUnitPrice() ? details.getUnitPrice() : null,
                metadata(details.getMetadataMap()));
    }

    private static void copy(@Nullable Map<String, String> metadata, BiConsumer<String, String> to) {
        if (metadata != null) {
            metadata.forEach((key, value) -> to.accept(key, Calls.text(value)));
        }
    }
}
