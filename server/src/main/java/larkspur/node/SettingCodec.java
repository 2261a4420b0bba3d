package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Seal;

/** Turns an option's text into a setting of the directory, and back. Keys are encrypted, so that no map, log or backup gives them away. */
public record SettingCodec(ClusterSecret secret) {
    /** The same text gives the same bytes on every node. */
    public Setting encode(ClusterOption option, String text) {
        return ClusterOption.PROVIDER_LISTS.contains(option)
                ? encodeOver(option, text, text)
                : settingOf(valueOf(option, text, secret.current()));
    }

    /** For an option that is no secret. */
    static Setting encodePlain(String text) {
        return settingOf(text.getBytes(UTF_8));
    }

    private static Setting settingOf(byte[] value) {
        return Setting.newBuilder()
                .setValue(ByteString.copyFrom(value))
                .setDigest(digestOf(value))
                .build();
    }

    /** The same for a change. It records each former key by itself, since a founder's file may hold any one of them. */
    Setting encodeOver(ClusterOption option, String former, String text) {
        Optional<ProviderKind> provider = ProviderKind.listedBy(option);
        if (provider.isPresent()) {
            return ProviderSettings.encode(
                    provider.get(), RegionUrls.parse(option.flag, text), RegionUrls.parse(option.flag, former));
        }
        List<String> keys = ClusterOption.API_KEYS.contains(option) ? ClusterOption.keysIn(former) : List.of();
        return encode(option, text).toBuilder()
                .addAllReplacedDigests(keys.stream()
                        .map(key -> encode(option, key).getDigest())
                        .toList())
                .build();
    }

    /** Empty if it was encrypted under a secret that is not among these. */
    Optional<String> decode(ClusterOption option, Setting setting) {
        if (ClusterOption.PROVIDER_LISTS.contains(option)) {
            return ProviderKind.listedBy(option)
                    .map(provider -> RegionUrls.of(ProviderSettings.decode(provider, setting))
                            .text());
        }
        byte[] value = setting.getValue().toByteArray();
        if (option.secret && Seal.isEmpty(value)) {
            return Optional.of("");
        }
        return (option.secret ? secret.open(each -> Seal.ofSetting(each, option.flag), value) : Optional.of(value))
                .map(plain -> new String(plain, UTF_8));
    }

    /** Whether the text has one of these digests, under any of the secrets. */
    boolean isAmong(Collection<Long> digests, ClusterOption option, String text) {
        return secret.all().anyMatch(each -> digests.contains(digestOf(valueOf(option, text, each))));
    }

    /** The settings that can be read but are not under the current secret, with the same values under that. */
    Map<String, Setting> resealed(Settings row) {
        Map<String, Setting> resealed = new TreeMap<>();
        for (ClusterOption option : ClusterOption.values()) {
            Setting stored = row.getByNameMap().get(option.flag);
            if (stored != null && option.secret) {
                decode(option, stored)
                        .map(text -> encode(option, text))
                        .filter(fresh -> fresh.getDigest() != stored.getDigest())
                        .ifPresent(fresh -> resealed.put(option.flag, fresh));
            }
        }
        return resealed;
    }

    static long digestOf(byte[] bytes) {
        return ByteBuffer.wrap(Seal.sha256(bytes)).getLong();
    }

    private static byte[] valueOf(ClusterOption option, String text, String secret) {
        byte[] plain = text.getBytes(UTF_8);
        return option.secret ? Seal.ofSetting(secret, option.flag).closeRepeatably(plain) : plain;
    }
}
