package larkspur.verify.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import larkspur.transport.TlsTrouble;
import larkspur.transport.Trust;

/** Blocking GETs. The transport's client hands over whole bodies, and a ledger runs to gigabytes. */
final class Http {
    private static final int CONNECT_MILLIS = 5_000;
    private static final int SILENCE_MILLIS = 60_000;
    private static final int QUOTED_BYTES = 300;

    private Http() {}

    /** The body of a 200. Reading it fails if it is cut short. A 404 throws {@link FileNotFoundException}. */
    static InputStream open(URI url, Trust trust, Map<String, String> headers) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(trust.jdkContext().getSocketFactory());
        }
        connection.setConnectTimeout(CONNECT_MILLIS);
        connection.setReadTimeout(SILENCE_MILLIS);
        connection.setInstanceFollowRedirects(false);
        headers.forEach(connection::setRequestProperty);
        int status;
        try {
            status = connection.getResponseCode();
        } catch (SSLException e) {
            throw new IOException(TlsTrouble.of(e).orElseThrow(), e);
        }
        if (status != HttpURLConnection.HTTP_OK) {
            try (InputStream why = connection.getErrorStream()) {
                String answer = "it answered " + status
                        + (why == null ? "" : " " + new String(why.readNBytes(QUOTED_BYTES), UTF_8));
                throw status == HttpURLConnection.HTTP_NOT_FOUND
                        ? new FileNotFoundException(answer)
                        : new IOException(answer);
            }
        }
        return connection.getInputStream();
    }
}
