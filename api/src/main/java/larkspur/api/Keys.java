package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** Checks a caller's key. */
final class Keys {
    private static final String SCHEME = "Bearer ";

    private final byte[] storefront;
    private final byte[] operator;

    Keys(String storefront, String operator) {
        if (storefront.isBlank() || operator.isBlank() || storefront.equals(operator)) {
            throw new IllegalArgumentException("The storefront's key and the operator's must both be set, and differ");
        }
        this.storefront = storefront.getBytes(UTF_8);
        this.operator = operator.getBytes(UTF_8);
    }

    void check(@Nullable String authorization, Access access) {
        if (access == Access.ANYONE) {
            return;
        }
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw unauthorized("Send a key as Authorization: Bearer KEY.", "");
        }
        byte[] given = authorization.substring(SCHEME.length()).trim().getBytes(ISO_8859_1);
        // The time that isEqual takes depends only on the length of its first argument.
        boolean isStorefront = MessageDigest.isEqual(given, storefront);
        boolean isOperator = MessageDigest.isEqual(given, operator);
        if (!isStorefront && !isOperator) {
            throw unauthorized("The key in Authorization is not one of this cluster's.", ", error=\"invalid_token\"");
        }
        if (access == Access.STOREFRONT && !isStorefront) {
            throw new Problem(403, "forbidden", "This needs the storefront's key, not the operator's.")
                    .in("Authorization");
        }
        if (access == Access.OPERATOR && !isOperator) {
            throw new Problem(403, "forbidden", "This needs the operator's key, not the storefront's.")
                    .in("Authorization");
        }
    }

    private static Problem unauthorized(String detail, String error) {
        return new Problem(401, "unauthorized", detail)
                .in("Authorization")
                .with("www-authenticate", "Bearer realm=\"larkspur\"" + error);
    }
}
