package larkspur.shop;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import larkspur.transport.Trust;
import tools.jackson.databind.JsonNode;

/** The shop's requests that need no key. */
final class Calls {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Trust trust;

    static final class Refused extends IOException {
        private static final long serialVersionUID = 1;

        final int status;

        Refused(URI url, int status) {
            super(url + " answered " + status + ".");
            this.status = status;
        }
    }

    Calls(Trust trust) {
        this.trust = trust;
    }

    JsonNode get(URI url) throws IOException, InterruptedException {
        return send(HttpRequest.newBuilder(url));
    }

    void put(URI url, Object body) throws IOException, InterruptedException {
        send(HttpRequest.newBuilder(url)
                .PUT(HttpRequest.BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body))));
    }

    void post(URI url, Object body) throws IOException, InterruptedException {
        send(HttpRequest.newBuilder(url)
                .POST(HttpRequest.BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body))));
    }

    private JsonNode send(HttpRequest.Builder builder) throws IOException, InterruptedException {
        HttpRequest request = builder.timeout(TIMEOUT).build();
        HttpResponse<String> response;
        try {
            response = trust.blockingClient().send(request, HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new IOException("The process at " + request.uri().getAuthority() + " does not answer.", e);
        }
        if (response.statusCode() != 200) {
            throw new Refused(request.uri(), response.statusCode());
        }
        return Json.MAPPER.readTree(response.body());
    }
}
