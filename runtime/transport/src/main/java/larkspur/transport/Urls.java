package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;

/** The URLs that a client can call. */
public final class Urls {
    /** By ASCII code. One look-up a character has no branch to mispredict between letters and digits. */
    private static final boolean[] UNRESERVED = new boolean['z' + 1];

    static {
        for (char c = 0; c < UNRESERVED.length; c++) {
            UNRESERVED[c] = Character.isLetterOrDigit(c) || c == '.' || c == '_' || c == '-';
        }
    }

    private Urls() {}

    /** Whether it is {@code http} or {@code https}, with a host and a possible port. */
    public static boolean isHttp(URI url) {
        return (hasTls(url) || "http".equalsIgnoreCase(url.getScheme()))
                && url.getHost() != null
                && url.getPort() <= 0xffff;
    }

    /** What to add to the refusal of a URL that looks right, or "". Docker's Compose and Swarm make such names. */
    public static String hint(URI url) {
        return url.getHost() == null && String.valueOf(url.getRawAuthority()).contains("_")
                ? ". A host's name may have no underscore, so give that host an alias with a hyphen, or use its address"
                : "";
    }

    /** The JDK's client can't speak TLS to a full name with its final dot, so it gets the same name without. */
    public static URI forJdk(URI url) {
        return hasTls(url) && String.valueOf(url.getHost()).endsWith(".")
                ? URI.create(url.toString().replaceFirst("\\.(?=[:/?]|$)", ""))
                : url;
    }

    public static boolean hasTls(URI url) {
        return "https".equalsIgnoreCase(url.getScheme());
    }

    /** Percent-encodes any text as one segment of a path. */
    public static String segment(String text) {
        // The encoder is for forms, in which a plus stands for a space.
        return isUnreserved(text) ? text : URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    /** Whether it has only ASCII letters, digits, dots, hyphens and underscores. */
    public static boolean isUnreserved(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c >= UNRESERVED.length || !UNRESERVED[c]) {
                return false;
            }
        }
        return true;
    }

    public static int port(URI url) {
        if (url.getPort() >= 0) {
            return url.getPort();
        }
        return hasTls(url) ? 443 : 80;
    }
}
