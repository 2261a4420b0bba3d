package larkspur.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** The certificates that servers have last presented to the open clients of one {@link Trust}. Any thread may use it. */
public final class PresentedChains {
    private static final int PATIENCE_MILLIS = (int) Duration.ofSeconds(5).toMillis();

    private record Presented(List<Certificate> chain, ChainEnd end) {}

    private final Trust trust;
    private final Map<Http2Client, Presented> byClient = new ConcurrentHashMap<>();

    PresentedChains(Trust trust) {
        this.trust = trust;
    }

    /** By host and port. */
    public Map<String, ChainEnd> ends() {
        Map<String, ChainEnd> ends = new TreeMap<>();
        byClient.forEach((client, presented) -> ends.put(client.authority, presented.end));
        return ends;
    }

    /**
     * Shakes hands with each server anew, and blocks meanwhile. A connection may outlast a renewal by months, and would go on showing the
     * old certificate. A server that can't be reached keeps the chain that it last presented.
     */
    public void refresh() {
        for (Http2Client client : byClient.keySet()) {
            try {
                Certificate[] chain = chainAt(client.address);
                byClient.computeIfPresent(client, (_, earlier) -> read(chain, earlier));
            } catch (IOException _) {
                // The client's own requests report a server that is down.
            }
        }
    }

    void note(Http2Client client, SSLSession session) throws SSLPeerUnverifiedException {
        Certificate[] chain = session.getPeerCertificates();
        byClient.compute(client, (_, earlier) -> read(chain, earlier));
    }

    void forget(Http2Client client) {
        byClient.remove(client);
    }

    private Presented read(Certificate[] chain, @Nullable Presented earlier) {
        return earlier != null && earlier.chain.equals(List.of(chain))
                ? earlier
                : new Presented(List.of(chain), ChainEnd.of(chain, trust.authorities()));
    }

    /** It has a context of its own, since a resumed session would repeat the certificates of its first handshake. */
    private Certificate[] chainAt(InetSocketAddress server) throws IOException {
        try (Socket plain = new Socket()) {
            plain.connect(new InetSocketAddress(server.getHostString(), server.getPort()), PATIENCE_MILLIS);
            plain.setSoTimeout(PATIENCE_MILLIS);
            try (SSLSocket tls = (SSLSocket) trust.withoutSessions()
                    .getSocketFactory()
                    .createSocket(plain, server.getHostString(), server.getPort(), true)) {
                SSLParameters parameters = Tls.naming(server.getHostString(), tls.getSSLParameters());
                parameters.setEndpointIdentificationAlgorithm("HTTPS");
                tls.setSSLParameters(parameters);
                tls.startHandshake();
                return tls.getSession().getPeerCertificates();
            }
        }
    }
}
