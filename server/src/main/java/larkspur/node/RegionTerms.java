package larkspur.node;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.node.v1.ListStanding;
import larkspur.node.v1.Region;
import larkspur.node.v1.Regions;
import larkspur.platform.Network;
import larkspur.platform.Network.Topic;
import larkspur.transport.Terms;
import larkspur.transport.Urls;

/**
 * Keeps nodes with different numbers of provider regions from connecting, since each would close the shards that it took over from the
 * other. The text also has each region's addresses, because a node of release 0.5.0 connects only to a peer that shares one with it.
 *
 * @param own what this node was started with
 * @param clusters the latest settings that it knew of at its start
 */
record RegionTerms(Regions own, Regions clusters) implements Terms {
    private static final String FORMAT = "2";

    /** Stands among a region's addresses for those that the other founders had under release 0.2.0. */
    private static final String INHERITED = "*";

    /** Answers the nodes of release 0.5.0 that call no provider until a peer has confirmed their list. */
    static void serveRelease050(Network network, BooleanSupplier isCalling) {
        network.listen(Topic.PROVIDER_REGIONS, (_, _) -> {});
        network.listen(Topic.PROVIDER_LIST, (from, _) -> {
            if (isCalling.getAsBoolean()) {
                network.send(
                        from,
                        Topic.PROVIDER_LIST,
                        ListStanding.newBuilder().setConfirmed(true).build());
            }
        });
    }

    /** Release 0.5.0 is more lenient with the addresses of a node that calls itself joined, and this node calls only the cluster's. */
    @Override
    public String text() {
        return String.join(" ", FORMAT, "joined", text(ProviderKind.PAYMENT), text(ProviderKind.WAREHOUSE));
    }

    @Override
    public Optional<String> objectionTo(String text) {
        String[] parts = text.split(" ", -1);
        if (parts.length != 4 || !parts[0].equals(FORMAT)) {
            return Optional.of("the other list of provider regions is not in format " + FORMAT);
        }
        return misfit(ProviderKind.PAYMENT, parts[2]).or(() -> misfit(ProviderKind.WAREHOUSE, parts[3]));
    }

    private Optional<String> misfit(ProviderKind provider, String list) {
        int here = provider.in(own).size();
        int there = list.split(",", -1).length;
        return here == there
                ? Optional.empty()
                : Optional.of(
                        "the number of regions in %s is %d here and %d there".formatted(provider.option, here, there));
    }

    private String text(ProviderKind provider) {
        List<Region> given = provider.in(own);
        List<Region> known = provider.in(clusters).size() == given.size() ? provider.in(clusters) : given;
        return IntStream.range(0, given.size())
                .mapToObj(number -> Stream.of(given.get(number), known.get(number))
                        .flatMap(RegionTerms::addresses)
                        .distinct()
                        .collect(Collectors.joining("|")))
                .collect(Collectors.joining(","));
    }

    /** Each as HOST:PORT and the path, however it was spelled. */
    private static Stream<String> addresses(Region region) {
        Stream<String> addresses = Stream.of(region.getUrl(), region.getPreviousUrl())
                .filter(url -> !url.isEmpty())
                .map(URI::create)
                .map(url -> url.getHost().toLowerCase(Locale.ROOT) + ":" + Urls.port(url)
                        + url.getRawPath().replaceFirst("/+$", ""));
        return region.getInherited() ? Stream.concat(addresses, Stream.of(INHERITED)) : addresses;
    }
}
