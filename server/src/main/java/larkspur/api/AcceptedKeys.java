package larkspur.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The keys that a node knows to be the cluster's now.
 *
 * @param settings derived from the cluster's secret, and good only for reading and changing the settings
 * @param doubt why the cluster may have other keys too. While there is any, another key waits a little, and gets 503 and not 401
 */
public record AcceptedKeys(
        List<String> storefront,
        List<String> operator,
        List<String> token,
        StaffSettings staff,
        List<String> settings,
        Supplier<Optional<String>> doubt,
        Supplier<Freshness> freshness) {

    /** Whether the node would have heard that one of these keys was replaced. */
    public enum Freshness {
        FRESH,
        /** It has had no leader for a while. */
        CUT_OFF,
        /** It has one again, and is about to know. */
        RETURNING
    }

    public static AcceptedKeys of(Keys keys) {
        return new AcceptedKeys(
                keys.storefront(),
                keys.operator(),
                keys.token(),
                StaffSettings.NONE,
                List.of(),
                Optional::empty,
                () -> Freshness.FRESH);
    }

    /** Leaves the keys out, so that it can be logged. */
    @Override
    public String toString() {
        return (storefront.size() + operator.size() + token.size()) + " keys";
    }
}
