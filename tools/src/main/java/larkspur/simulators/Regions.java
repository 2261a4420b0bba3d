package larkspur.simulators;

import java.net.URI;
import java.util.List;
import larkspur.platform.Buckets;
import larkspur.transport.Urls;

/**
 * The processes that make up one provider. Each serves a range of the customers' buckets, and has its own keys and ledger.
 *
 * @param own this process's place among the URLs
 * @param urls empty if it is the only one
 */
public record Regions(int own, List<URI> urls) {
    public static final Regions ALONE = new Regions(0, List.of());

    /** The warehouse's region that counts the stock for all. */
    static final int KEEPER = 0;

    public Regions {
        urls = List.copyOf(urls);
        for (URI url : urls) {
            if (!Urls.isHttp(url)) {
                throw new IllegalArgumentException(
                        "--regions: '" + url + "' is not a URL such as http://10.0.0.8:9100");
            }
            if (urls.indexOf(url) != urls.lastIndexOf(url)) {
                throw new IllegalArgumentException("--regions names " + url + " twice");
            }
        }
        if (own < 0 || own >= Math.max(1, urls.size())) {
            throw new IllegalArgumentException("--region counts from 0, and --regions has no number " + own);
        }
    }

    public int count() {
        return Math.max(1, urls.size());
    }

    public int of(String customer) {
        return Buckets.shardOf(Buckets.of(customer), count());
    }

    String name(int region) {
        return "region " + region + " of " + count();
    }
}
