package larkspur.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A method and a path, with who may call it and the query parameters that it takes. */
final class Route {
    /** What a route does, in two parts, so that a refused request has certainly changed nothing. */
    interface Endpoint {
        /** Reads all of the input, or throws a {@link Problem}, and returns the work that leads to the answer. */
        Runnable prepare(Call call);
    }

    private final String name;
    private final String waitingName;
    private final String method;
    private final List<String> segments;
    /** The segments, with null for each placeholder. */
    private final @Nullable String[] literals;

    private final int customerIndex;
    private final int idIndex;
    private final Access access;
    private final List<String> parameters;
    private final Endpoint endpoint;

    private Route(String method, String template, Access access, Endpoint endpoint, String... parameters) {
        this.name = method + " " + template;
        this.waitingName = name + "?wait";
        this.method = method;
        this.segments = List.of(template.split("/"));
        this.literals = new String[segments.size()];
        for (int i = 0; i < literals.length; i++) {
            literals[i] = segments.get(i).startsWith("{") ? null : segments.get(i);
        }
        this.customerIndex = segments.indexOf("{customer}");
        this.idIndex = segments.indexOf("{id}");
        this.access = access;
        this.parameters = List.of(parameters);
        this.endpoint = endpoint;
    }

    static Route get(String template, Access access, Endpoint endpoint, String... parameters) {
        return new Route("GET", template, access, endpoint, parameters);
    }

    static Route patch(String template, Access access, Endpoint endpoint) {
        return new Route("PATCH", template, access, endpoint);
    }

    static Route post(String template, Access access, Endpoint endpoint, String... parameters) {
        return new Route("POST", template, access, endpoint, parameters);
    }

    /** The method and the path's template. */
    String name() {
        return name;
    }

    /** The name under which the requests that may wait are timed. */
    String waitingName() {
        return waitingName;
    }

    String method() {
        return method;
    }

    List<String> segments() {
        return segments;
    }

    Access access() {
        return access;
    }

    List<String> parameters() {
        return parameters;
    }

    Endpoint endpoint() {
        return endpoint;
    }

    int customerIndex() {
        return customerIndex;
    }

    int idIndex() {
        return idIndex;
    }

    boolean matches(Segments path) {
        if (path.size() != literals.length) {
            return false;
        }
        for (int i = 0; i < literals.length; i++) {
            String literal = literals[i];
            if (literal != null && !path.has(i, literal)) {
                return false;
            }
        }
        return true;
    }
}
