package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import larkspur.api.AcceptedKeys.Freshness;
import larkspur.transport.Headers;
import org.jspecify.annotations.Nullable;

/** Lets a request through to its route if its key or token allows that. */
final class Guard {
    private static final String SCHEME = "Bearer ";
    private static final String JSON = "application/json";
    /** What tells of the nodes, and nothing of orders. */
    private static final Set<String> READ_FOR_REPAIR =
            Set.of("cluster", "health", "latency", "me", "nodes", "recovery", "settings", "shards", "topology");

    private static final String OUT_OF_TOUCH =
            "This node has heard from no leader lately, so it can't tell which keys are the cluster's.";

    /** The key is not one that this node accepts now, and may be the cluster's all the same. */
    static final class InDoubt extends RuntimeException {
        private static final long serialVersionUID = 1;

        final String reason;

        InDoubt(String reason) {
            super(reason, null, false, false);
            this.reason = reason;
        }
    }

    private final byte[][] storefront;
    private final byte[][] operator;
    private final byte[][] settings;
    private final Tokens tokens;
    private final @Nullable StaffTokens staff;
    private final Supplier<Optional<String>> doubt;
    private final Supplier<Freshness> freshness;
    private @Nullable String lastStorefronts;

    Guard(AcceptedKeys keys, InstantSource clock) {
        doubt = keys.doubt();
        freshness = keys.freshness();
        storefront = bytes(keys.storefront());
        operator = bytes(keys.operator());
        settings = bytes(keys.settings());
        tokens = new Tokens(keys.token(), clock);
        staff = keys.staff().jwks().isEmpty() ? null : new StaffTokens(keys.staff(), clock);
    }

    void check(Call call, Route route) {
        Access access = route.access();
        if (access == Access.ANYONE) {
            return;
        }
        String authorization = call.headers().get("authorization");
        if (isLastStorefronts(authorization) && access != Access.OPERATOR) {
            return;
        }
        if (authorization == null || !isBearer(authorization)) {
            throw unauthorized("unauthorized", "Send a key as Authorization: Bearer KEY.", "");
        }
        String credential = credentialOf(authorization);
        byte[] given = credential.getBytes(ISO_8859_1);
        // The storefront comes first, since it sends nearly every request. The time tells a caller only its own role.
        if (isAmong(given, storefront)) {
            lastStorefronts = authorization;
            if (access == Access.OPERATOR) {
                throw forbidden("This needs the operator's key, not the storefront's.");
            }
        } else if (isAmong(given, operator)) {
            if (access == Access.STOREFRONT) {
                throw forbidden("This needs the storefront's key, not the operator's.");
            }
            call.markAsOperators();
        } else if (route.name().endsWith(" " + SettingsEndpoints.PATH) && isAmong(given, settings)) {
            call.markAsSecretHolders();
        } else if (staff != null && Tokens.resembles(credential) && staff.isMeant(credential)) {
            StaffTokens verifier = staff;
            checkStaff(call, route, valid(() -> verifier.memberOf(credential), route));
        } else if (Tokens.resembles(credential)) {
            String customer = valid(() -> tokens.customerOf(credential), route);
            if (access != Access.KEY_OR_TOKEN || !customer.equals(call.customer())) {
                throw forbidden("A customer's token only reads that customer's orders.");
            }
            call.markAsCustomers();
        } else {
            throw unlessInDoubt(
                    route, rejected("unauthorized", "The key in Authorization is not one of this cluster's."));
        }
    }

    /** Whether it has come with the storefront's key or the operator's. That takes far less time to tell than a token's check. */
    boolean hasKey(Call call) {
        String authorization = call.headers().get("authorization");
        if (isLastStorefronts(authorization)) {
            return true;
        }
        if (authorization == null || !isBearer(authorization)) {
            return false;
        }
        byte[] given = credentialOf(authorization).getBytes(ISO_8859_1);
        return isAmong(given, storefront) || isAmong(given, operator);
    }

    private static boolean isBearer(String authorization) {
        return authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    }

    private static String credentialOf(String authorization) {
        return authorization.substring(SCHEME.length()).trim();
    }

    private static void checkStaff(Call call, Route route, StaffTokens.Member member) {
        if (route.access() == Access.STOREFRONT) {
            throw forbidden("This needs the storefront's key, not a token of the staff.");
        }
        String needed = Scopes.neededFor(call, route);
        if (!route.name().equals(CallerEndpoint.ROUTE)) {
            Scopes.require(member, needed);
        }
        if (!route.method().equals("GET")) {
            requireOwnSite(call.headers());
        }
        call.markAsStaffs(member);
    }

    /**
     * An authenticating proxy adds the token to whatever comes with its cookie, so another site could send a form. Over plain HTTP a browser
     * tells only the page's origin, and a proxy may have replaced the host to compare that with. But it lets another site's page send JSON
     * with cookies only after a preflight that allows them, which no node does.
     */
    private static void requireOwnSite(Headers headers) {
        String site = headers.get("sec-fetch-site");
        if (site != null && !site.equals("same-origin")) {
            throw forbidden("A page of another site may change nothing with a token of the staff.");
        }
        String type = requireNonNullElse(headers.get("content-type"), "");
        if (site == null && headers.get("origin") != null && !type.regionMatches(true, 0, JSON, 0, JSON.length())) {
            throw forbidden("Over plain HTTP, a page must send a change with Content-Type: " + JSON
                    + ", so that it can be told from another site's form.");
        }
    }

    /** Stops a request that has passed {@link #check}, if its key may have been replaced while this node could not hear of it. */
    void checkFreshness(Call call, Route route) {
        Freshness now = freshness.get();
        if (now != Freshness.FRESH && route.access() != Access.ANYONE && !(call.isOperators() && servesRepair(route))) {
            throw now == Freshness.RETURNING ? new InDoubt(OUT_OF_TOUCH) : Problem.unavailable(OUT_OF_TOUCH);
        }
    }

    /** An operator must see what is wrong with a cluster that has no leader. Commands to the directory compare the keys themselves. */
    private static boolean servesRepair(Route route) {
        String subject = route.segments().get(2);
        return route.method().equals("GET")
                ? READ_FOR_REPAIR.contains(subject)
                : Set.of("nodes", "settings", "shards").contains(subject);
    }

    private <T> T valid(Supplier<T> verification, Route route) {
        try {
            return verification.get();
        } catch (Problem rejection) {
            throw unlessInDoubt(route, rejection);
        }
    }

    /** A caller gives up on a 401, and tries another node on a 503. */
    private RuntimeException unlessInDoubt(Route route, Problem rejection) {
        boolean stale =
                freshness.get() != Freshness.FRESH && !(route.access() == Access.OPERATOR && servesRepair(route));
        return doubt.get()
                .or(() -> Optional.of(OUT_OF_TOUCH).filter(_ -> stale))
                .<RuntimeException>map(InDoubt::new)
                .orElse(rejection);
    }

    static Problem rejected(String code, String detail) {
        return unauthorized(code, detail, ", error=\"invalid_token\"");
    }

    /** HTTP/2 hands a repeated field over as the same object. Comparing references reveals nothing of the key. */
    @SuppressWarnings("ReferenceEquality")
    private boolean isLastStorefronts(@Nullable String authorization) {
        return authorization != null && authorization == lastStorefronts;
    }

    /** The time that isEqual takes depends only on the length of its first argument. */
    private static boolean isAmong(byte[] given, byte[][] keys) {
        boolean found = false;
        for (byte[] key : keys) {
            found |= MessageDigest.isEqual(given, key);
        }
        return found;
    }

    private static byte[][] bytes(List<String> keys) {
        return keys.stream().map(key -> key.getBytes(ISO_8859_1)).toArray(byte[][]::new);
    }

    private static Problem unauthorized(String code, String detail, String error) {
        return new Problem(401, code, detail)
                .in("Authorization")
                .with("www-authenticate", "Bearer realm=\"larkspur\"" + error);
    }

    private static Problem forbidden(String detail) {
        return new Problem(403, "forbidden", detail).in("Authorization");
    }
}
