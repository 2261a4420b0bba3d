package larkspur.shop;

import java.io.IOException;
import java.net.URI;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import larkspur.pages.Site;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** The shop's routes. A visitor is a guest, known by a random cookie that is also the customer's id. */
final class Shop {
    /** No other form is believed, so the shop never signs a token for one of the cluster's other customers. */
    private static final Pattern COOKIE = Pattern.compile("\\blarkspur_guest=(guest-[0-9a-f]{12})\\b");

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Site site;
    private final Till till;
    private final Passes passes;
    private final Switches switches;

    Shop(List<URI> nodes, Till till, Passes passes, Switches switches) {
        String frames = String.join(" ", nodes.stream().map(URI::toString).toList());
        this.site = new Site()
                .page("/", "larkspur/shop/shop.html", "frame-ancestors 'none'; frame-src " + frames)
                .assets(
                        "larkspur/shop",
                        "shop.js",
                        "bank.js",
                        "checkout.js",
                        "order-frame.js",
                        "wishes.js",
                        "shop.css",
                        "goods.svg");
        this.till = till;
        this.passes = passes;
        this.switches = switches;
    }

    HttpResponse answer(HttpRequest request) throws IOException, InterruptedException {
        HttpResponse file = site.answer(request);
        if (file != null) {
            return file;
        }
        Optional<String> guest = COOKIE.matcher(String.valueOf(request.headers().get("cookie")))
                .results()
                .map(cookie -> cookie.group(1))
                .findFirst();
        return switch (request.method() + " " + request.path()) {
            case "GET /api/products" -> Json.of(200, Till.PRODUCTS);
            case "GET /api/pass" -> guest.isPresent() ? Json.of(200, passes.issue(guest.get())) : welcome();
            case "POST /api/orders" -> serve(guest, known -> till.sell(known, Json.read(request, Till.Basket.class)));
            case "POST /api/cancellations" ->
                serve(guest, known -> till.cancel(known, Json.read(request, Till.Receipt.class)));
            case "POST /api/refunds" ->
                serve(guest, known -> till.refund(known, Json.read(request, Till.Receipt.class)));
            case "POST /api/acceptances" ->
                serve(guest, known -> till.acceptShortage(known, Json.read(request, Till.Receipt.class)));
            case "POST /api/payments" -> serve(guest, known -> till.pay(known, Json.read(request, Till.Payment.class)));
            case "GET /api/switches" -> Json.of(200, switches.read());
            case "PUT /api/switches" -> {
                switches.set(Json.read(request, Switches.Flip.class));
                yield Json.of(200, Map.of());
            }
            default -> Json.problem(404, "There is no such page. The shop is at /.");
        };
    }

    private interface Service {
        HttpResponse serve(String guest) throws IOException, InterruptedException;
    }

    private static HttpResponse serve(Optional<String> guest, Service service)
            throws IOException, InterruptedException {
        return guest.isPresent()
                ? service.serve(guest.get())
                : Json.problem(403, "The shop needs its cookie to know whose order this is.");
    }

    /** Only a new guest gets a cookie, or an answer that was on its way would put back one that has just been cleared. */
    private HttpResponse welcome() throws InterruptedException {
        String guest = "guest-" + HexFormat.of().toHexDigits(RANDOM.nextLong(), 12);
        return Json.of(200, passes.issue(guest))
                .with(
                        "set-cookie",
                        "larkspur_guest=" + guest + "; Path=/api; HttpOnly; SameSite=Strict; Max-Age=2592000");
    }
}
