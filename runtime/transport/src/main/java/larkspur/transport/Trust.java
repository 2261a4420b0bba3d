package larkspur.transport;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Whose certificates a caller accepts at an {@code https} URL. The certificate must also name the URL's host. Any thread may use it. */
public final class Trust {
    /** The JDK's public authorities. They are read when first needed. */
    public static final Trust SYSTEM = new Trust(null);

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    private @Nullable SslContext context;
    private @Nullable HttpClient blockingClient;

    private Trust(@Nullable SslContext context) {
        this.context = context;
    }

    /**
     * Only the authorities in this PEM file, or with null the JDK's.
     *
     * @throws IllegalArgumentException if the file can't be read or holds no certificate
     */
    public static Trust of(@Nullable Path ca) {
        if (ca == null) {
            return SYSTEM;
        }
        var pem = new ByteArrayInputStream(Tls.read(ca));
        try {
            return new Trust(Tls.build(Tls.offering(Tls.client().trustManager(pem), "h2", "http/1.1")));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(ca + " holds no valid certificates", e);
        }
    }

    /** For the JDK's own clients. */
    public SSLContext jdkContext() {
        return ((JdkSslContext) context()).context();
    }

    /** The JDK's client over HTTP/1.1, for the occasional request off the loop. It is shared, so don't close it. */
    public synchronized HttpClient blockingClient() {
        if (blockingClient == null) {
            HttpClient.Builder builder = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .connectTimeout(CONNECT_TIMEOUT);
            blockingClient = (equals(SYSTEM) ? builder : builder.sslContext(jdkContext())).build();
        }
        return blockingClient;
    }

    synchronized SslContext context() {
        if (context == null) {
            context = Tls.build(Tls.offering(Tls.client(), "h2", "http/1.1"));
        }
        return context;
    }
}
