package larkspur.transport;

import static io.netty.handler.codec.http2.Http2CodecUtil.HTTP_UPGRADE_SETTINGS_HEADER;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http2.Http2Settings;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The settings with which an HTTP/1.1 request offers to go on in HTTP/2 (RFC 7540, section 3.2.1). */
final class UpgradeSettings {
    private UpgradeSettings() {}

    /** Null unless they are there once, valid, and give no setting twice. The request is then served as it came. */
    static @Nullable Http2Settings of(HttpHeaders fields) {
        List<String> offered = fields.getAll(HTTP_UPGRADE_SETTINGS_HEADER);
        if (offered.size() != 1) {
            return null;
        }
        try {
            ByteBuffer entries = ByteBuffer.wrap(Base64.getUrlDecoder().decode(offered.getFirst()));
            Http2Settings settings = new Http2Settings();
            while (entries.hasRemaining()) {
                char id = entries.getChar();
                Long value = Integer.toUnsignedLong(entries.getInt());
                if (settings.put(id, value) != null) {
                    return null;
                }
            }
            return settings;
        } catch (IllegalArgumentException | BufferUnderflowException invalid) {
            return null;
        }
    }
}
