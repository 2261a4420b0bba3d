package larkspur.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One parcel of an order, as the warehouse reported it after its booking.
 *
 * @param addedAt is set by the cluster, and so is null in a new one
 */
public record Shipment(
        String carrier,
        String trackingNumber,
        List<LineUnits> lines,
        @Nullable Instant addedAt) {
    public Shipment {
        lines = List.copyOf(lines);
    }

    public Shipment(String carrier, String trackingNumber, LineUnits... lines) {
        this(carrier, trackingNumber, List.of(lines), null);
    }
}
