package larkspur.outbound;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProxySelector;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import larkspur.transport.Trust;
import larkspur.transport.Urls;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/**
 * Posts to one URL of a server that is not ours, and blocks. It is not the JDK's client, since that tries only a name's first address,
 * and gives no status if anything goes wrong behind it. Any thread may call it.
 */
public final class Poster implements AutoCloseable {
    private static final Timeout CONNECT_TIMEOUT = Timeout.ofSeconds(5);
    private static final int MOST_BODY_BYTES = 64 << 10;

    /** How a request ended. */
    public sealed interface Result {}

    /** It has the start of the body, or none if that broke off. */
    public record Answered(int status, Duration retryAfter, ByteString body) implements Result {
        public boolean isSuccess() {
            return status / 100 == 2;
        }
    }

    /** The cause reads as in "did not answer in 30 s", and quotes nothing that the other end has sent. */
    public record Unanswered(String cause) implements Result {}

    private final URI url;
    private final Duration timeout;
    private final CloseableHttpClient client;

    /** The timeout is for the whole of a request. */
    public Poster(URI url, Trust trust, Duration timeout) {
        this.url = Urls.forJdk(url);
        this.timeout = timeout;
        this.client = HttpClients.custom()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .setConnectionFactory(ManagedHttpClientConnectionFactory.builder()
                                .incomingContentLengthStrategy(Poster::lengthOf)
                                .build())
                        .setTlsSocketStrategy(new DefaultClientTlsStrategy(trust.jdkContext()))
                        // Its callers bound their requests, so none waits for another's connection.
                        .setMaxConnTotal(Integer.MAX_VALUE)
                        .setMaxConnPerRoute(Integer.MAX_VALUE)
                        .setDefaultConnectionConfig(ConnectionConfig.custom()
                                .setConnectTimeout(CONNECT_TIMEOUT)
                                .setValidateAfterInactivity(TimeValue.ofMilliseconds(100))
                                .build())
                        .build())
                .setRoutePlanner(new SystemDefaultRoutePlanner(ProxySelector.getDefault()))
                .setUserAgent("Larkspur")
                .disableRedirectHandling()
                .disableAutomaticRetries()
                .disableCookieManagement()
                .disableContentCompression()
                .build();
    }

    public Result post(Map<String, String> headers, byte[] body) {
        HttpPost request = new HttpPost(url);
        headers.forEach(request::setHeader);
        request.setEntity(new ByteArrayEntity(body, null));
        CompletableFuture<Boolean> late =
                new CompletableFuture<Boolean>().completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS);
        var _ = late.thenAccept(_ -> request.cancel());
        try {
            ClassicHttpResponse response = client.executeOpen(null, request, null);
            return new Answered(response.getCode(), retryAfterIn(response), bodyOf(response));
        } catch (IOException | IllegalStateException e) {
            return new Unanswered(
                    late.isDone()
                            ? "did not answer in " + timeout.toSeconds() + " s"
                            : "at " + url.getAuthority() + " can't be reached: "
                                    + (e instanceof SSLException
                                            ? e.getMessage()
                                            : e.getClass().getSimpleName()));
        } finally {
            late.cancel(false);
            // A connection whose answer has been read to its end is back in the pool. Any other is dropped.
            request.cancel();
        }
    }

    /** Requests that are under way end as unanswered. */
    @Override
    public void close() {
        client.close(CloseMode.IMMEDIATE);
    }

    /** An answer whose length is unclear counts by its status, and the library does not use its connection again. */
    private static long lengthOf(HttpMessage answer) {
        try {
            return DefaultContentLengthStrategy.INSTANCE.determineLength(answer);
        } catch (HttpException _) {
            return 0;
        }
    }

    private static ByteString bodyOf(ClassicHttpResponse response) {
        try {
            return response.getEntity() == null
                    ? ByteString.EMPTY
                    : ByteString.copyFrom(response.getEntity().getContent().readNBytes(MOST_BODY_BYTES));
        } catch (IOException _) {
            // The status stands all the same.
            return ByteString.EMPTY;
        }
    }

    /** A date counts from the answer's own, since the clocks may differ. */
    private static Duration retryAfterIn(ClassicHttpResponse response) {
        Header header = response.getFirstHeader("retry-after");
        if (header != null && header.getValue().matches("\\d{1,9}")) {
            return Duration.ofSeconds(Long.parseLong(header.getValue()));
        }
        Instant now = Optional.ofNullable(DateUtils.parseStandardDate(response, "date"))
                .orElseGet(Instant::now);
        return Optional.ofNullable(DateUtils.parseStandardDate(response, "retry-after"))
                .filter(now::isBefore)
                .map(then -> Duration.between(now, then))
                .orElse(Duration.ZERO);
    }
}
