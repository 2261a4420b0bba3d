package larkspur.adapter.stripe;

import com.stripe.StripeClient;
import com.stripe.exception.ApiConnectionException;
import com.stripe.net.Authenticator;
import com.stripe.net.HttpURLConnectionClient;
import com.stripe.net.LiveStripeResponseGetter;
import com.stripe.net.StripeRequest;
import com.stripe.net.StripeResponse;
import com.stripe.net.StripeResponseGetterOptions;
import java.net.PasswordAuthentication;
import java.net.Proxy;

/** Builds a client for which every answer that can't be read is a failure of Stripe's. The library's builder takes no HTTP client. */
final class Clients {
    private Clients() {}

    static StripeClient of(StripeClient.StripeClientBuilder settings) {
        return new StripeClient(new LiveStripeResponseGetter(new Options(settings), new CheckedClient()));
    }

    /** The library throws an unchecked exception on an error without a body, which a gateway may send. */
    private static final class CheckedClient extends HttpURLConnectionClient {
        @Override
        public StripeResponse request(StripeRequest request) throws ApiConnectionException {
            try {
                return super.request(request);
            } catch (RuntimeException e) {
                throw new ApiConnectionException("the answer could not be read", e);
            }
        }
    }

    private static final class Options extends StripeResponseGetterOptions {
        private final StripeClient.StripeClientBuilder settings;

        Options(StripeClient.StripeClientBuilder settings) {
            this.settings = settings;
        }

        @Override
        public Authenticator getAuthenticator() {
            return settings.getAuthenticator();
        }

        @Override
        public String getClientId() {
            return settings.getClientId();
        }

        @Override
        public int getConnectTimeout() {
            return settings.getConnectTimeout();
        }

        @Override
        public Proxy getConnectionProxy() {
            return settings.getConnectionProxy();
        }

        @Override
        public int getMaxNetworkRetries() {
            return settings.getMaxNetworkRetries();
        }

        @Override
        public PasswordAuthentication getProxyCredential() {
            return settings.getProxyCredential();
        }

        @Override
        public String getApiBase() {
            return settings.getApiBase();
        }

        @Override
        public String getFilesBase() {
            return settings.getFilesBase();
        }

        @Override
        public String getConnectBase() {
            return settings.getConnectBase();
        }

        @Override
        public String getMeterEventsBase() {
            return settings.getMeterEventsBase();
        }

        @Override
        public int getReadTimeout() {
            return settings.getReadTimeout();
        }

        @Override
        public String getStripeAccount() {
            return settings.getStripeAccount();
        }

        @Override
        public String getStripeContext() {
            return settings.getStripeContext();
        }
    }
}
