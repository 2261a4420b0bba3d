package larkspur.tracing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Where spans go, by OTLP over HTTP. Both are written as in OpenTelemetry's own variables.
 *
 * @param endpoint empty for nowhere
 * @param headers as {@code name=value,name=value}, with percent-encoding
 */
public record Collector(String endpoint, String headers) {
    public static final Collector NONE = new Collector("", "");

    private static final String PATH = "/v1/traces";

    /** Throws an {@link IllegalArgumentException}, which quotes none of them, if they are malformed. */
    public Map<String, String> headersByName() {
        Map<String, String> byName = new LinkedHashMap<>();
        for (String header : headers.isEmpty() ? new String[0] : headers.split(",", -1)) {
            String[] parts = header.split("=", 2);
            String name = parts[0].strip();
            if (parts.length < 2
                    || !name.matches("(?i)(?!(host|connection|content-length|expect|upgrade)$)[\\w-]+")
                    || !parts[1].matches("(?:[ -$&-~]|%[2-6]\\p{XDigit}|%7[0-9A-Ea-e])++")) {
                throw new IllegalArgumentException(
                        "--otlp-headers must be like name=value,name=value, in printable ASCII");
            }
            byName.put(name, URLDecoder.decode(parts[1].strip().replace("+", "%2B"), UTF_8));
        }
        return byName;
    }

    String url() {
        String base = endpoint.replaceFirst("/+$", "");
        return base.endsWith(PATH) ? base : base + PATH;
    }

    /** Leaves the headers out, which may hold a key. */
    @Override
    public String toString() {
        return endpoint;
    }
}
