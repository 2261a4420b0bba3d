package larkspur.node;

import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.node.v1.Region;

/**
 * One provider's regions, as {@code --payment-url} or {@code --warehouse-url} lists them. The last entries may have the prefix {@code
 * former:}. Such a region gets no new orders, and stays in the list for the orders that it already has.
 */
record RegionUrls(List<URI> entries) {
    private static final String FORMER = "former";

    /** Throws {@link IllegalArgumentException} with a message that begins with the option. */
    static RegionUrls parse(String option, String text) {
        try {
            return new RegionUrls(Stream.of(text.split(NodeCommand.LIST))
                    .filter(entry -> !entry.isEmpty())
                    .map(URI::create)
                    .toList());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    option + " must be URLs such as https://10.0.0.9:9100, with commas between", e);
        }
    }

    static RegionUrls of(List<Region> regions) {
        return new RegionUrls(regions.stream()
                .map(region -> URI.create((region.getFormer() ? FORMER + ":" : "") + region.getUrl()))
                .toList());
    }

    void check(String option) {
        Checks.require(serving() > 0, "%s must name at least one URL that is not a former one", option);
        Checks.require(
                entries.stream().limit(serving()).noneMatch(RegionUrls::isFormer),
                "%s must list its former regions last",
                option);
        urls().forEach(url -> Checks.requireHttp(option, url));
    }

    /** The address of each region, former ones too. */
    List<URI> urls() {
        return entries.stream()
                .map(entry -> isFormer(entry) ? URI.create(entry.toString().substring(FORMER.length() + 1)) : entry)
                .toList();
    }

    /** How many regions share out the customers. */
    int serving() {
        return (int) entries.stream().filter(entry -> !isFormer(entry)).count();
    }

    /** Whether both have the same numbers of regions, so that a running node can go from one list to the other. */
    boolean fits(RegionUrls other) {
        return entries.size() == other.entries.size() && serving() == other.serving();
    }

    String text() {
        return entries.stream().map(URI::toString).collect(Collectors.joining(","));
    }

    List<Region> regions() {
        List<URI> urls = urls();
        return IntStream.range(0, urls.size())
                .mapToObj(number -> Region.newBuilder()
                        .setUrl(urls.get(number).toString())
                        .setFormer(isFormer(entries.get(number)))
                        .build())
                .toList();
    }

    private static boolean isFormer(URI entry) {
        return FORMER.equals(entry.getScheme());
    }
}
