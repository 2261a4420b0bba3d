package larkspur.adapter.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stripe.exception.ApiConnectionException;
import com.stripe.net.HttpClient;
import com.stripe.net.HttpHeaders;
import com.stripe.net.StripeRequest;
import com.stripe.net.StripeResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import larkspur.adapter.ProviderFailure;

/**
 * Sends a POST that must not arrive long after a check has allowed it. It connects, runs the check, and writes the body to that connection
 * only. A process that freezes after the check therefore wakes to a connection that Stripe has closed, and sends nothing.
 */
final class ConnectFirstClient extends HttpClient {
    /** Throws if the request must not be sent. */
    interface Check {
        void run() throws ProviderFailure;
    }

    /** The JDK drops the body of a 401 to a streamed request, and Stripe's library can't read an error without one. */
    private static final String LOST_ERROR = "{\"error\":{\"type\":\"api_error\"}}";

    private final Check check;

    ConnectFirstClient(Check check) {
        this.check = check;
    }

    /** If the check fails, its failure is the exception's cause. */
    @Override
    public StripeResponse request(StripeRequest request) throws ApiConnectionException {
        try {
            byte[] body = request.content().byteArrayContent();
            HttpURLConnection post = (HttpURLConnection) request.url().openConnection();
            post.setDoOutput(true);
            // Without streaming, the JDK would keep the body and connect only afterwards.
            post.setFixedLengthStreamingMode(body.length);
            post.setConnectTimeout(request.options().getConnectTimeout());
            post.setReadTimeout(request.options().getReadTimeout());
            request.headers().map().forEach((name, values) -> post.setRequestProperty(name, String.join(",", values)));
            OutputStream connected = post.getOutputStream();
            try {
                check.run();
            } catch (ProviderFailure | RuntimeException failure) {
                post.disconnect();
                throw failure;
            }
            connected.write(body);
            connected.close();
            return answerTo(post);
        } catch (IOException | ProviderFailure e) {
            throw new ApiConnectionException(e.getMessage(), e);
        }
    }

    private static StripeResponse answerTo(HttpURLConnection post) throws IOException {
        int status = post.getResponseCode();
        try (InputStream body = status < 400 ? post.getInputStream() : post.getErrorStream()) {
            return new StripeResponse(
                    status,
                    HttpHeaders.of(post.getHeaderFields()),
                    body == null ? LOST_ERROR : new String(body.readAllBytes(), UTF_8));
        }
    }
}
