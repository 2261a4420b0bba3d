package larkspur.node;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import larkspur.transport.Urls;

/** Refuses a setting that can't work, by the name of its option. */
final class Checks {
    static final int HIGHEST_PORT = 65_535;

    private Checks() {}

    static void requireNodeUrl(String option, URI url) {
        requireHttp(option, url);
        require(url.getPort() > 0, "%s: %s needs a port, as in http://10.0.0.1:8080%s", option, url, Urls.hint(url));
    }

    static void requireHttp(String option, URI url) {
        require(url.getUserInfo() == null, "%s: a URL must not hold a user name or password", option);
        require(url.getRawQuery() == null, "%s: a URL must not have a query, which would not be sent", option);
        require(Urls.isHttp(url), "%s: '%s' is not a URL such as http://10.0.0.1:8080", option, url);
    }

    /** Unresolved, since a name may move to a new machine. */
    static InetSocketAddress address(String option, String text) {
        URI address = URI.create("//" + text);
        require(
                address.getHost() != null && address.getPort() > 0,
                "%s: '%s' is not like 10.0.0.1:8180%s",
                option,
                text,
                Urls.hint(address));
        return InetSocketAddress.createUnresolved(address.getHost(), address.getPort());
    }

    static void requireNodeNumber(String option, int number, int nodeCount) {
        require(
                number >= 0 && number < nodeCount,
                "%s: there is no node %d; --nodes names nodes 0 to %d",
                option,
                number,
                nodeCount - 1);
    }

    /** A key travels in a header, where anything but visible ASCII would arrive changed. */
    static void requireSecret(String option, String secret) {
        require(secret.matches("\\p{Graph}+"), "%s must be visible ASCII characters, without spaces", option);
    }

    static void requireDistinct(String subject, Collection<?> values) {
        Set<Object> seen = new HashSet<>();
        values.forEach(value -> require(seen.add(value), "%s %s twice", subject, value));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static void require(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new IllegalArgumentException(format.formatted(arguments));
        }
    }

    /** The URL of a service that nodes send to. No message quotes it, since its path may hold a secret. */
    static URI url(String option, String text) {
        URI url;
        try {
            url = new URI(text);
        } catch (URISyntaxException _) {
            throw new IllegalArgumentException(
                    option + " must be a URL, like https://example.com/path, with no spaces");
        }
        require(Urls.isHttp(url), "%s must be a URL like https://example.com/path%s", option, Urls.hint(url));
        require(
                url.getRawUserInfo() == null && url.getRawFragment() == null,
                "%s may have no user, password or #fragment",
                option);
        return url;
    }

    /** The same, for a service whose traffic the network must not read. */
    static URI privateUrl(String option, String text) {
        URI url = url(option, text);
        require(
                Urls.hasTls(url) || isThisMachine(url),
                "%s must begin with https://, unless its host is localhost, 127.0.0.1 or [::1]",
                option);
        return url;
    }

    /** Resolving a name would stall the loop, so only the usual spellings count. */
    static boolean isThisMachine(URI url) {
        return url.getHost().matches("(?i)localhost|127(\\.\\d+){3}|\\[::1]");
    }
}
