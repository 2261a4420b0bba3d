package larkspur.node;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import larkspur.transport.Terms;

/**
 * The providers' regions, each as HOST:PORT. A customer's region is chosen by its place in the list, so a node with another
 * number or order of regions would look a call up where it was never made, and make it again. An address that is new to the list
 * is taken for the same region at a new address, so that a rolling restart can change it.
 */
record ProviderRegions(List<String> payment, List<String> warehouse) implements Terms {
    static ProviderRegions of(ClusterSettings settings) {
        return new ProviderRegions(addresses(settings.paymentUrls()), addresses(settings.warehouseUrls()));
    }

    /** The format's number, and the two lists. */
    @Override
    public String text() {
        return "1 " + String.join(",", payment) + " " + String.join(",", warehouse);
    }

    @Override
    public Optional<String> objectionTo(String text) {
        List<String> parts = List.of(text.split(" ", -1));
        if (parts.size() != 3 || !parts.getFirst().equals("1")) {
            return Optional.of("the other list of provider regions is not in format 1");
        }
        return conflict("--payment-url", payment, parts.get(1))
                .or(() -> conflict("--warehouse-url", warehouse, parts.get(2)));
    }

    private static Optional<String> conflict(String option, List<String> own, String text) {
        List<String> other = List.of(text.split(",", -1));
        if (own.size() != other.size()) {
            return Optional.of(
                    "the number of regions in %s is %d here and %d there".formatted(option, own.size(), other.size()));
        }
        for (int region = 0; region < own.size(); region++) {
            String here = own.get(region);
            String there = other.get(region);
            if (!here.equals(there) && (other.contains(here) || own.contains(there))) {
                return Optional.of("the regions in %s are in another order, with %s as region %d here"
                        .formatted(option, here, region));
            }
        }
        return Optional.empty();
    }

    private static List<String> addresses(List<URI> urls) {
        return urls.stream().map(ProviderRegions::address).toList();
    }

    private static String address(URI url) {
        int usualPort = url.getScheme().equalsIgnoreCase("https") ? 443 : 80;
        return url.getHost().toLowerCase(Locale.ROOT) + ":" + (url.getPort() < 0 ? usualPort : url.getPort());
    }
}
