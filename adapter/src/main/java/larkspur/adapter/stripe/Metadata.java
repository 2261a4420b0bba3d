package larkspur.adapter.stripe;

import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The adapter's fields in the metadata of Stripe's objects. Anyone with the Dashboard can edit them, so none is trusted to be there. */
final class Metadata {
    static final String ORDER = "larkspur_order";
    static final String KEY = "larkspur_key";
    static final String CUSTOMER = "larkspur_customer";
    static final String CLIENT_KEY_DIGEST = "larkspur_client_key_digest";
    /** The caller and position of the authorization, by which a restored database lists that call again. */
    static final String ORIGIN = "larkspur_origin";

    static final String REFERENCE = "larkspur_reference";
    /** What the order's own capture took, which tells it from one that was made by hand. */
    static final String CAPTURED = "larkspur_captured";

    static final String REFUND = "larkspur_refund";

    /** What a call may have given, and PostgreSQL can store. */
    private static final Pattern USABLE = Pattern.compile("[^\\x00\\p{Cs}]{1,255}");

    private Metadata() {}

    static Optional<String> get(@Nullable Map<String, String> metadata, String field) {
        return usable(metadata == null ? null : metadata.get(field));
    }

    static Optional<String> usable(@Nullable String value) {
        return Optional.ofNullable(value).filter(USABLE.asMatchPredicate());
    }
}
