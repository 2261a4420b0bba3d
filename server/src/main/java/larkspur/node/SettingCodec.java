package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Optional;
import larkspur.directory.v1.Setting;
import larkspur.platform.Seal;

/** Turns an option's text into a setting of the directory, and back. Keys are encrypted, so that no map, log or backup gives them away. */
final class SettingCodec {
    private final String secret;

    SettingCodec(String secret) {
        this.secret = secret;
    }

    /** The same text gives the same bytes on every node. */
    Setting encode(ClusterOption option, String text) {
        byte[] plain = text.getBytes(UTF_8);
        byte[] value = option.secret ? sealOf(option).closeRepeatably(plain) : plain;
        return Setting.newBuilder()
                .setValue(ByteString.copyFrom(value))
                .setDigest(digestOf(value))
                .build();
    }

    /** Empty if it was encrypted under another cluster secret. */
    Optional<String> decode(ClusterOption option, Setting setting) {
        byte[] value = setting.getValue().toByteArray();
        return (option.secret ? sealOf(option).open(value) : Optional.of(value)).map(plain -> new String(plain, UTF_8));
    }

    static long digestOf(byte[] bytes) {
        return ByteBuffer.wrap(Seal.sha256(bytes)).getLong();
    }

    private Seal sealOf(ClusterOption option) {
        return Seal.ofSetting(secret, option.flag);
    }
}
