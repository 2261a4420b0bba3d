package larkspur.node;

import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import larkspur.transport.Batch;
import larkspur.transport.ForwardingClient;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.Trust;

/** Whose certificates a node accepts from its providers, and the keys that it shows them. Not a record, which would print the keys. */
final class ProviderAccess {
    private final Trust trust;
    private final Map<ProviderKind, String> keys;
    private final boolean allowsPlaintext;

    ProviderAccess(Trust trust, Map<ProviderKind, String> keys, boolean allowsPlaintext) {
        this.allowsPlaintext = allowsPlaintext;
        this.trust = trust;
        this.keys = Map.copyOf(keys);
    }

    boolean allowsPlaintext() {
        return allowsPlaintext;
    }

    Trust trust() {
        return trust;
    }

    /** A client whose every request carries this provider's key, if the node has one. */
    HttpClient withKey(ProviderKind provider, HttpClient client) {
        String key = keys.get(provider);
        if (key == null) {
            return client;
        }
        Headers credential = Headers.of("authorization", "Bearer " + key);
        return new ForwardingClient() {
            @Override
            public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
                Headers headers = request.headers().with(credential);
                client.send(
                        new HttpRequest(request.method(), request.path(), request.query(), headers, request.body()),
                        timeout,
                        callback);
            }

            @Override
            protected HttpClient next() {
                return client;
            }

            @Override
            public void send(Batch batch, Duration timeout, Batch.Listener listener) {
                client.send(batch.with(credential), timeout, listener);
            }
        };
    }
}
