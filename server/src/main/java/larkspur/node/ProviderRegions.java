package larkspur.node;

import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.node.v1.JoinResponse;
import larkspur.node.v1.Region;
import larkspur.node.v1.Regions;
import larkspur.transport.Terms;
import larkspur.transport.Urls;

/**
 * The providers' regions, as nodes compare them. A customer's region is chosen by its place in the list, so a node with another
 * number or order of regions, or with an address that leads elsewhere, would look a call up where it was never made, and make it
 * again. A node must therefore share an address for each region with each peer: the present one, or one that was {@linkplain
 * RegionMoves moved} from. A node that joined has both from a founder.
 */
record ProviderRegions(Regions regions, boolean founder) implements Terms {
    private static final String FORMAT = "2";
    private static final String FOUNDER = "founder";

    /** Stands among a region's addresses for those that the other founders had under release 0.2.0. */
    private static final String INHERITED = "*";

    /** The founder must have stored its regions by now. */
    static ProviderRegions ofFounder(NodeSettings settings) {
        Regions own = of(settings.cluster());
        return new ProviderRegions(new RegionsFile(settings.dataDir()).read(own).orElse(own), true);
    }

    static ProviderRegions ofJoined(JoinResponse welcome) {
        if (welcome.hasRegions()) {
            return new ProviderRegions(welcome.getRegions(), false);
        }
        Regions.Builder regions = of(ClusterSettings.of(welcome)).toBuilder();
        regions.getPaymentBuilderList().forEach(region -> region.setInherited(true));
        regions.getWarehouseBuilderList().forEach(region -> region.setInherited(true));
        return new ProviderRegions(regions.build(), false);
    }

    static Regions of(ClusterSettings settings) {
        return of(settings.paymentUrls(), settings.warehouseUrls());
    }

    static Regions of(List<URI> payment, List<URI> warehouse) {
        Regions.Builder regions = Regions.newBuilder();
        payment.forEach(url -> regions.addPaymentBuilder().setUrl(url.toString()));
        warehouse.forEach(url -> regions.addWarehouseBuilder().setUrl(url.toString()));
        return regions.build();
    }

    /** HOST:PORT and the path, however they were spelled. */
    static String address(String text) {
        URI url = URI.create(text);
        return url.getHost().toLowerCase(Locale.ROOT) + ":" + Urls.port(url)
                + url.getRawPath().replaceFirst("/+$", "");
    }

    /** The format's number, the node's kind, and the two lists. A bar sets a former address apart. */
    @Override
    public String text() {
        return String.join(
                " ", FORMAT, founder ? FOUNDER : "joined", text(ProviderKind.PAYMENT), text(ProviderKind.WAREHOUSE));
    }

    @Override
    public Optional<String> objectionTo(String text) {
        List<String> parts = List.of(text.split(" ", -1));
        if (parts.size() != 4 || !parts.getFirst().equals(FORMAT)) {
            return Optional.of("the other list of provider regions is not in format " + FORMAT);
        }
        boolean otherFounder = parts.get(1).equals(FOUNDER);
        return conflict(ProviderKind.PAYMENT, parts.get(2), otherFounder)
                .or(() -> conflict(ProviderKind.WAREHOUSE, parts.get(3), otherFounder));
    }

    private String text(ProviderKind provider) {
        return provider.in(regions).stream()
                .map(region -> String.join("|", addresses(region)))
                .collect(Collectors.joining(","));
    }

    /** Whether the other list has another number or order of regions. */
    Optional<String> misfit(Regions other) {
        return Stream.of(ProviderKind.values())
                .flatMap(provider -> misfit(provider, addresses(provider, other)).stream())
                .findFirst();
    }

    private Optional<String> misfit(ProviderKind provider, List<List<String>> other) {
        List<List<String>> own = addresses(provider, regions);
        if (own.size() != other.size()) {
            return Optional.of("the number of regions in %s is %d here and %d there"
                    .formatted(provider.option, own.size(), other.size()));
        }
        for (int region = 0; region < own.size(); region++) {
            String here = own.get(region).getFirst();
            String there = other.get(region).getFirst();
            if (!here.equals(there) && (lists(other, here) || lists(own, there))) {
                return Optional.of("the regions in %s are in another order, with %s as region %s here"
                        .formatted(provider.option, here, region));
            }
        }
        return Optional.empty();
    }

    private Optional<String> conflict(ProviderKind provider, String text, boolean otherFounder) {
        List<List<String>> other = Stream.of(text.split(",", -1))
                .map(region -> List.of(region.split("\\|", -1)))
                .toList();
        return misfit(provider, other).or(() -> otherRecords(provider, other, otherFounder));
    }

    private Optional<String> otherRecords(ProviderKind provider, List<List<String>> other, boolean otherFounder) {
        List<List<String>> own = addresses(provider, regions);
        for (int region = 0; region < own.size(); region++) {
            if (Collections.disjoint(own.get(region), other.get(region))
                    && !(founder && admits(own.get(region), other.get(region), otherFounder))
                    && !(otherFounder && admits(other.get(region), own.get(region), founder))) {
                return Optional.of(("%s has %s here and another address there, and nothing has shown that they lead to"
                                + " the same records. Restart a node that joined. Start a founder that is wrong with the"
                                + " others' list, and without its file '%s'")
                        .formatted(provider.option, own.get(region).getFirst(), RegionsFile.NAME));
            }
        }
        return Optional.empty();
    }

    /** A founder of 0.2.0 takes the word of a node that has its address from a founder, or has shown that it leads to one's records. */
    private static boolean admits(List<String> region, List<String> peers, boolean peerIsFounder) {
        return region.contains(INHERITED) && (!peerIsFounder || peers.size() > 1);
    }

    private static List<List<String>> addresses(ProviderKind provider, Regions regions) {
        return provider.in(regions).stream().map(ProviderRegions::addresses).toList();
    }

    private static boolean lists(List<List<String>> regions, String address) {
        return regions.stream().anyMatch(region -> region.getFirst().equals(address));
    }

    private static List<String> addresses(Region region) {
        Stream<String> known = Stream.of(region.getUrl(), region.getFormerUrl())
                .filter(url -> !url.isEmpty())
                .map(ProviderRegions::address);
        return (region.getInherited() ? Stream.concat(known, Stream.of(INHERITED)) : known).toList();
    }
}
