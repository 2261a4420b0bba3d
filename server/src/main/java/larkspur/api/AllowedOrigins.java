package larkspur.api;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** Lets pages of the listed sites use the routes that take a customer's token, and no others, by cross-origin resource sharing. */
final class AllowedOrigins {
    private static final String REQUEST_METHOD = "access-control-request-method";

    /** A browser may keep this for two hours. Each answer names its origin again, so one that is removed loses access at once. */
    private static final Headers PREFLIGHT = Headers.of("access-control-allow-methods", "GET")
            .with("access-control-allow-headers", "authorization, content-type, if-none-match, traceparent, tracestate")
            .with("access-control-max-age", "7200");

    private final Map<String, Headers> grants;

    AllowedOrigins(List<String> origins) {
        grants = origins.stream().collect(Collectors.toMap(origin -> origin, AllowedOrigins::grantTo));
    }

    static boolean isPreflight(HttpRequest request) {
        return request.method().equals("OPTIONS") && request.headers().get(REQUEST_METHOD) != null;
    }

    /** A browser shows a refusal only in its tools, where its text tells the developer what to do. */
    HttpResponse answerPreflight(HttpRequest request, Router router) {
        Route route = router.find(String.valueOf(request.headers().get(REQUEST_METHOD)), new Segments(request.path()));
        if (route.access() != Access.KEY_OR_TOKEN) {
            throw new Problem(403, "forbidden", "Another site's page can only read a customer's orders.");
        }
        Headers grant = grants.get(request.headers().get("origin"));
        if (grant == null) {
            throw new Problem(403, "forbidden", "This page's origin is not among the cluster's --allowed-origins.")
                    .in("Origin");
        }
        return new HttpResponse(204, grant.with(PREFLIGHT), new byte[0]);
    }

    /** Errors are shared too, since a page must see that its token has expired. */
    void share(Call call, Route route) {
        if (!grants.isEmpty() && route.access() == Access.KEY_OR_TOKEN) {
            Headers grant = grants.get(call.headers().get("origin"));
            if (grant != null) {
                call.addToAnswer(grant);
            }
        }
    }

    private static Headers grantTo(String origin) {
        return Headers.of("access-control-allow-origin", origin)
                .with("access-control-expose-headers", "date, etag, retry-after")
                .with("vary", "origin");
    }
}
