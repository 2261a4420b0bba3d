package larkspur.shop;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import larkspur.client.ClientException;
import larkspur.platform.Loop;
import larkspur.transport.Exchange;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Turns away what other sites send through a visitor's browser, and gives every other request a thread that may block. */
final class Door implements HttpHandler {
    private static final Logger LOG = LoggerFactory.getLogger(Door.class);
    private static final Pattern LOOPBACK = Pattern.compile("(127\\.0\\.0\\.1|localhost)(:\\d+)?");

    private final Semaphore places = new Semaphore(256);
    private final Loop loop;
    private final Shop shop;

    Door(Loop loop, Shop shop) {
        this.loop = loop;
        this.shop = shop;
    }

    @Override
    public void handle(Exchange exchange) {
        HttpRequest request = exchange.request();
        // Another site can point a name of its own at this address, but it can't change the Host that the browser
        // sends.
        if (!LOOPBACK.matcher(String.valueOf(request.headers().get("host"))).matches()) {
            exchange.respond(Json.problem(403, "Open the demo shop as 127.0.0.1 or localhost, over HTTP/1.1."));
        } else if (request.body().length > 0
                && !Json.TYPE.equals(request.headers().get("content-type"))) {
            // A browser sends this type to another origin only with that origin's consent, which is never given.
            exchange.respond(Json.problem(415, "Content-Type must be " + Json.TYPE + "."));
        } else if (places.tryAcquire()) {
            Thread.startVirtualThread(() -> {
                HttpResponse response = answer(request);
                places.release();
                loop.execute(() -> exchange.respond(response));
            });
        } else {
            exchange.respond(Json.problem(503, "The demo shop is busy."));
        }
    }

    private HttpResponse answer(HttpRequest request) {
        try {
            return shop.answer(request);
        } catch (JacksonException _) {
            return Json.problem(400, "The body is not the JSON that the shop's page sends.");
        } catch (IllegalArgumentException e) {
            return Json.problem(400, String.valueOf(e.getMessage()));
        } catch (ClientException e) {
            return Json.problem(
                    e.problem().status() == 400 ? 400 : 502, e.problem().detail());
        } catch (IOException e) {
            return Json.problem(502, e.getMessage() + " Run `larkspur up` again to start it.");
        } catch (InterruptedException | RuntimeException e) {
            LOG.error("Failed to answer a request", e);
            return Json.problem(500, "The demo shop failed. Its log says why.");
        }
    }
}
