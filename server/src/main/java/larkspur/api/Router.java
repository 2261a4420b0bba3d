package larkspur.api;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;

/** Finds a request's route: the first that matches. */
record Router(List<Route> routes) {
    private static final Set<String> PROBES = Set.of("GET /livez", "GET /healthz", "GET /readyz");

    Route find(String method, Segments path) {
        String wanted = method.equals("HEAD") ? "GET" : method;
        for (Route route : routes) {
            if (route.method().equals(wanted) && route.matches(path)) {
                return route;
            }
        }
        // HAProxy's health check asks with OPTIONS unless it is told otherwise.
        if (method.equals("OPTIONS")) {
            for (Route route : routes) {
                if (route.matches(path) && PROBES.contains(route.name())) {
                    return route;
                }
            }
        }
        String allowed = routes.stream()
                .filter(route -> route.matches(path))
                .map(route -> route.method().equals("GET") ? "GET, HEAD" : route.method())
                .distinct()
                .sorted()
                .collect(joining(", "));
        if (allowed.isEmpty()) {
            throw Problem.notFound("There is no such path. /openapi.json lists them.");
        }
        throw new Problem(405, "method_not_allowed", "This path takes " + allowed + ".").with("allow", allowed);
    }
}
