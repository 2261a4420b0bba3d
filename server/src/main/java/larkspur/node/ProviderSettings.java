package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.node.v1.JoinResponse;
import larkspur.node.v1.Region;
import larkspur.node.v1.Regions;
import larkspur.platform.StorageFailure;

/** How the providers' addresses are stored among the cluster's settings. Each of the two values is a {@link Regions} with one list. */
final class ProviderSettings {
    private ProviderSettings() {}

    /** @param before the list that this one replaces. Nodes of release 0.5.0 connect only to peers with which they share an address */
    static Setting encode(ProviderKind provider, RegionUrls list, RegionUrls before) {
        List<Region> regions = new ArrayList<>(list.regions());
        for (int number = 0; list.fits(before) && number < regions.size(); number++) {
            String previous = before.urls().get(number).toString();
            if (!previous.equals(regions.get(number).getUrl())) {
                regions.set(
                        number,
                        regions.get(number).toBuilder().setPreviousUrl(previous).build());
            }
        }
        return Setting.newBuilder()
                .setValue(provider.with(regions).toByteString())
                .setDigest(SettingCodec.digestOf(list.entries().toString().getBytes(UTF_8)))
                .build();
    }

    static List<Region> decode(ProviderKind provider, Setting setting) {
        try {
            return provider.in(Regions.parseFrom(setting.getValue()));
        } catch (InvalidProtocolBufferException e) {
            throw new StorageFailure("Could not read the cluster's " + provider.option, e);
        }
    }

    /** Both lists. Empty before the cluster has settings. */
    static Optional<Regions> in(Settings row) {
        Regions.Builder both = Regions.newBuilder();
        for (ProviderKind provider : ProviderKind.values()) {
            Setting setting = row.getByNameMap().get(provider.option);
            if (setting == null) {
                return Optional.empty();
            }
            both.mergeFrom(provider.with(decode(provider, setting)));
        }
        return Optional.of(both.build());
    }

    static Regions in(ClusterSettings settings) {
        return Regions.newBuilder()
                .addAllPayment(ProviderKind.PAYMENT.in(settings).regions())
                .addAllWarehouse(ProviderKind.WAREHOUSE.in(settings).regions())
                .build();
    }

    static JoinResponse replaceIn(JoinResponse welcome, Regions regions) {
        ClusterSettings settings = ClusterSettings.of(welcome)
                .withProviders(
                        RegionUrls.of(regions.getPaymentList()).entries(),
                        RegionUrls.of(regions.getWarehouseList()).entries());
        return welcome.toBuilder()
                .setSettings(settings.toJson())
                .setRegions(regions)
                .build();
    }
}
