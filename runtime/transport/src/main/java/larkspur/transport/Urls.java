package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;

/** The URLs that a client can call. */
public final class Urls {
    private Urls() {}

    /** Whether it is {@code http} or {@code https}, with a host and a possible port. */
    public static boolean isHttp(URI url) {
        return (hasTls(url) || "http".equalsIgnoreCase(url.getScheme()))
                && url.getHost() != null
                && url.getPort() <= 0xffff;
    }

    public static boolean hasTls(URI url) {
        return "https".equalsIgnoreCase(url.getScheme());
    }

    /** Percent-encodes any text as one segment of a path. */
    public static String segment(String text) {
        // The encoder is for forms, in which a plus stands for a space.
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    public static int port(URI url) {
        if (url.getPort() >= 0) {
            return url.getPort();
        }
        return hasTls(url) ? 443 : 80;
    }
}
