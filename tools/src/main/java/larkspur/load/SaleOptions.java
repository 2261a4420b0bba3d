package larkspur.load;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code load} and {@code verify} need beyond an operator's command: the storefront's key, the simulators and histories. */
public final class SaleOptions extends ClusterOptions {
    @Option(names = "--storefront-key", paramLabel = "KEY", description = "Or set LARKSPUR_STOREFRONT_KEY.")
    private @Nullable String storefrontKey;

    @Option(
            names = "--payment-url",
            paramLabel = "URL",
            description = "The payment simulator: its regions in order, with commas between.")
    private @Nullable String paymentUrl;

    @Option(names = "--warehouse-url", paramLabel = "URL", description = "The warehouse simulator, likewise.")
    private @Nullable String warehouseUrl;

    @Option(
            names = "--history-dir",
            paramLabel = "FOLDER",
            description = "Where loads keep their histories. Default: D/histories, or ./histories without --dir.")
    private @Nullable Path historyDir;

    public Target target() {
        return new Target(
                nodes(), storefrontKey(), operatorKey(), paymentUrls(), warehouseUrls(), historyDir(), trust());
    }

    String storefrontKey() {
        return key(storefrontKey, "storefront_key", "LARKSPUR_STOREFRONT_KEY");
    }

    List<URI> paymentUrls() {
        return regions(setting(paymentUrl, "payment_url", "LARKSPUR_PAYMENT_URL"));
    }

    List<URI> warehouseUrls() {
        return regions(setting(warehouseUrl, "warehouse_url", "LARKSPUR_WAREHOUSE_URL"));
    }

    Path historyDir() {
        return historyDir != null ? historyDir : folder().resolve("histories");
    }

    private List<URI> regions(String typed) {
        return Stream.of(typed.split(",", -1)).map(this::url).toList();
    }
}
