package larkspur.node;

import java.net.URI;
import java.util.List;
import larkspur.node.v1.Region;
import larkspur.node.v1.Regions;

/** The two providers, and where each has its list of regions. */
enum ProviderKind {
    PAYMENT("--payment-url", "--payment-key"),
    WAREHOUSE("--warehouse-url", "--warehouse-key");

    final String option;
    final String keyOption;

    ProviderKind(String option, String keyOption) {
        this.option = option;
        this.keyOption = keyOption;
    }

    List<URI> in(ClusterSettings settings) {
        return this == PAYMENT ? settings.paymentUrls() : settings.warehouseUrls();
    }

    List<Region> in(Regions regions) {
        return this == PAYMENT ? regions.getPaymentList() : regions.getWarehouseList();
    }

    Region.Builder in(Regions.Builder regions, int index) {
        return this == PAYMENT ? regions.getPaymentBuilder(index) : regions.getWarehouseBuilder(index);
    }
}
