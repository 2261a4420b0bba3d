package larkspur.pages;

import larkspur.transport.Exchange;
import larkspur.transport.HttpHandler;
import larkspur.transport.HttpResponse;

/** Serves the shopper's page and the operator's console, and leaves every other request to the API. */
public final class Pages implements HttpHandler {
    public static final String CONSOLE = "/console";

    private final HttpHandler api;
    private final Site site = new Site()
            // A storefront may embed it: it can change nothing, and knows only the token that it is handed.
            .page("/orders", "larkspur/pages/orders.html", "frame-ancestors *")
            .page(CONSOLE, "larkspur/pages/console.html", "frame-ancestors 'none'")
            .page("/", "larkspur/pages/console.html", "frame-ancestors 'none'")
            .assets("larkspur/pages", "orders.js", "orders.css", "order-card.js", "wording.js")
            .assets("larkspur/pages", "console.js", "console.css", "console/session.js", "console/parts.js")
            .assets(
                    "larkspur/pages",
                    "console/readings.js",
                    "console/chart.js",
                    "console/overview.js",
                    "console/nodes.js")
            .assets(
                    "larkspur/pages",
                    "console/dead-letters.js",
                    "console/jobs.js",
                    "console/confirm.js",
                    "console/order-letters.js",
                    "console/order-search.js")
            .assets(
                    "larkspur/pages",
                    "console/health.js",
                    "console/open-waits.js",
                    "console/refunds.js",
                    "console/refund-outcome.js")
            .assets("larkspur/pages", "console/order-refunds.js", "console/refund-key.js", "console/name-uuid.js")
            .assets(
                    "larkspur/pages",
                    "console/latency.js",
                    "console/actions.js",
                    "console/amend.js",
                    "console/timeline.js",
                    "console/waits.js")
            .assets("META-INF/resources/webjars/uplot/1.6.30/dist", "uPlot.esm.js", "uPlot.min.css");

    public Pages(HttpHandler api) {
        this.api = api;
    }

    @Override
    public void handle(Exchange exchange) {
        // Spares the API's requests the hashing of their paths.
        HttpResponse file = exchange.request().path().startsWith("/v1/") ? null : site.answer(exchange.request());
        if (file == null) {
            api.handle(exchange);
        } else {
            exchange.respond(file);
        }
    }

    @Override
    public HttpResponse refuse(int status, String cause) {
        return api.refuse(status, cause);
    }
}
