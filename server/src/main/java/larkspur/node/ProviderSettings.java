package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.node.v1.JoinResponse;
import larkspur.node.v1.Region;
import larkspur.node.v1.Regions;
import larkspur.platform.StorageFailure;

/**
 * The providers' addresses among the cluster's settings. Only founders give them, since they {@linkplain RegionMoves check a new one}, and
 * each calls its own. A node that joined goes by the setting if no founder has answered it.
 */
final class ProviderSettings {
    private ProviderSettings() {}

    static void addTo(OwnOptions options, ProviderRegions own) {
        for (ProviderKind provider : ProviderKind.values()) {
            options.addAddress(provider.option, settingOf(provider, own.regions()), own.founder());
        }
    }

    /** Founders with the same addresses agree, whichever former ones they know. */
    static Setting settingOf(ProviderKind provider, Regions both) {
        List<Region> regions = provider.in(both).stream()
                .map(region -> region.toBuilder().clearCalled().clearAnswered().build())
                .toList();
        Regions.Builder value = switch (provider) {
            case PAYMENT -> Regions.newBuilder().addAllPayment(regions);
            case WAREHOUSE -> Regions.newBuilder().addAllWarehouse(regions);
        };
        return Setting.newBuilder()
                .setValue(value.build().toByteString())
                .setDigest(SettingCodec.digestOf(urlsOf(regions).toString().getBytes(UTF_8)))
                .build();
    }

    /** Empty before the cluster has settings. */
    static Optional<Regions> in(Settings row) {
        Regions.Builder regions = Regions.newBuilder();
        for (ProviderKind provider : ProviderKind.values()) {
            Setting setting = row.getByNameMap().get(provider.option);
            if (setting == null) {
                return Optional.empty();
            }
            try {
                regions.mergeFrom(setting.getValue());
            } catch (InvalidProtocolBufferException e) {
                throw new StorageFailure("Could not read the cluster's " + provider.option, e);
            }
        }
        return Optional.of(regions.build());
    }

    static JoinResponse replaceIn(JoinResponse welcome, Regions regions) {
        ClusterSettings settings = ClusterSettings.of(welcome)
                .withProviders(urlsOf(regions.getPaymentList()), urlsOf(regions.getWarehouseList()));
        return welcome.toBuilder()
                .setSettings(settings.toJson())
                .setRegions(regions)
                .build();
    }

    private static List<URI> urlsOf(List<Region> regions) {
        return regions.stream().map(region -> URI.create(region.getUrl())).toList();
    }
}
