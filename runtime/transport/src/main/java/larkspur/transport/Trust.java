package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Whose certificates a caller accepts at an {@code https} URL. The certificate must also name the URL's host. Any thread may use it. */
public final class Trust {
    /** The JDK's public authorities. They are read when first needed. */
    public static final Trust SYSTEM = new Trust(null);

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    private static final Pattern CERTIFICATE =
            Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

    private final PresentedChains presented = new PresentedChains(this);

    /** Null for the JDK's authorities. */
    private final byte @Nullable [] pem;

    private @Nullable SslContext context;
    private @Nullable List<X509Certificate> authorities;
    private @Nullable HttpClient blockingClient;

    private Trust(byte @Nullable [] pem) {
        this.pem = pem;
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
        Trust trust = new Trust(Tls.read(ca));
        try {
            var _ = trust.context();
            return trust;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(ca + " holds no valid certificates", e);
        }
    }

    /** For the JDK's own clients. */
    public SSLContext jdkContext() {
        return ((JdkSslContext) context()).context();
    }

    /** For a client that makes its own context. */
    public X509TrustManager manager() {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (X509Certificate authority : authorities()) {
                store.setCertificateEntry(Integer.toString(store.size()), authority);
            }
            return managerOf(store);
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("a store in memory can't fail", e);
        }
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

    /** What servers have presented to the clients that have this trust. */
    public PresentedChains presented() {
        return presented;
    }

    synchronized SslContext context() {
        if (context == null) {
            context = newContext();
        }
        return context;
    }

    /** One that has no session to resume. */
    SSLContext withoutSessions() {
        return ((JdkSslContext) newContext()).context();
    }

    synchronized List<X509Certificate> authorities() {
        if (authorities == null) {
            try {
                authorities = pem == null ? systemAuthorities() : certificatesIn(pem);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("the authorities were read once before", e);
            }
        }
        return authorities;
    }

    private SslContext newContext() {
        SslContextBuilder client =
                pem == null ? Tls.client() : Tls.client().trustManager(new ByteArrayInputStream(pem));
        return Tls.build(Tls.offering(client, "h2", "http/1.1"));
    }

    private static List<X509Certificate> systemAuthorities() throws GeneralSecurityException {
        return List.of(managerOf(null).getAcceptedIssuers());
    }

    /** With null it has the JDK's authorities. */
    private static X509TrustManager managerOf(@Nullable KeyStore store) throws GeneralSecurityException {
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    /** The file may also hold a key or comments, at which the JDK's reader would stop. */
    private static List<X509Certificate> certificatesIn(byte[] pem) throws GeneralSecurityException {
        String blocks = CERTIFICATE
                .matcher(new String(pem, ISO_8859_1))
                .results()
                .map(MatchResult::group)
                .collect(Collectors.joining("\n"));
        return CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(blocks.getBytes(ISO_8859_1)))
                .stream()
                .map(X509Certificate.class::cast)
                .toList();
    }
}
