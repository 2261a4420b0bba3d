package larkspur.api;

import java.util.function.IntSupplier;
import larkspur.platform.Feature;

/** Refuses a field that needs a later cluster version. A shard's leader of an earlier release would pass over it in silence. */
record Features(IntSupplier clusterVersion) {
    boolean has(Feature feature) {
        return feature.isOnAt(clusterVersion.getAsInt());
    }

    void require(Feature feature, String field) {
        if (!has(feature)) {
            throw new Problem(
                            409,
                            "unsafe",
                            "%s needs cluster version %d. Finish the upgrade first."
                                    .formatted(field, feature.firstVersion()))
                    .in(field);
        }
    }
}
