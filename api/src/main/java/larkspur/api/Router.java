package larkspur.api;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;

/** Finds a request's route: the first that matches. */
record Router(List<Route> routes) {
    /** The decoded segments of a path, from the empty one before its first slash. A slash at the end makes no difference. */
    static List<String> split(String path) {
        List<String> segments = Arrays.asList(path.split("/"));
        if (Query.isEncoded(path)) {
            segments.replaceAll(segment -> Query.decode(segment, "path"));
        }
        return segments;
    }

    Route find(String method, List<String> path) {
        String wanted = method.equals("HEAD") ? "GET" : method;
        for (Route route : routes) {
            if (route.method().equals(wanted) && route.matches(path)) {
                return route;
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
