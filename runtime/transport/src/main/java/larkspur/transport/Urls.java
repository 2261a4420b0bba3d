package larkspur.transport;

import java.net.URI;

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

    public static int port(URI url) {
        if (url.getPort() >= 0) {
            return url.getPort();
        }
        return hasTls(url) ? 443 : 80;
    }
}
