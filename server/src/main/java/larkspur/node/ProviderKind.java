package larkspur.node;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.node.v1.Region;
import larkspur.node.v1.Regions;

/** The two providers, and where each has its list of regions. */
public enum ProviderKind {
    PAYMENT(ClusterOption.PAYMENT_URL, "--payment-key"),
    WAREHOUSE(ClusterOption.WAREHOUSE_URL, "--warehouse-key");

    final ClusterOption setting;
    final String option;
    final String keyOption;

    ProviderKind(ClusterOption setting, String keyOption) {
        this.setting = setting;
        this.option = setting.flag;
        this.keyOption = keyOption;
    }

    /** The provider whose addresses this setting holds, if it holds any. */
    static Optional<ProviderKind> listedBy(ClusterOption setting) {
        return Stream.of(values()).filter(kind -> kind.setting == setting).findAny();
    }

    /** As it stands in the names of callers, such as {@code payment-r0}. */
    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    RegionUrls in(ClusterSettings settings) {
        List<URI> urls = this == PAYMENT ? settings.paymentUrls() : settings.warehouseUrls();
        return new RegionUrls(urls);
    }

    List<Region> in(Regions regions) {
        return this == PAYMENT ? regions.getPaymentList() : regions.getWarehouseList();
    }

    Regions with(List<Region> regions) {
        Regions.Builder both = Regions.newBuilder();
        return (this == PAYMENT ? both.addAllPayment(regions) : both.addAllWarehouse(regions)).build();
    }
}
