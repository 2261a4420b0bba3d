package larkspur.api;

import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the claims of a customer's or the staff's token, and refuses those that the library would misread. */
final class TokenClaims {
    /** The library turns seconds into milliseconds, which would overflow past this. */
    private static final long LATEST_SECONDS = Long.MAX_VALUE / 2000;

    private static final Set<String> TIMES = Set.of("exp", "nbf");

    private TokenClaims() {}

    /**
     * Only the given claims, since the library would also judge those that are not used.
     *
     * @param holder the claim that names whose token it is
     */
    static JWTClaimsSet of(SignedJWT jwt, String holder, List<String> others) throws ParseException {
        Map<String, Object> all = JSONObjectUtils.parse(jwt.getPayload().toString());
        // Whoever had stolen such a token could use it here without that key.
        if (all.get("cnf") != null) {
            throw invalid("is bound to a key by its cnf, which nodes can't check. Send a plain bearer token");
        }
        // The library would write it out again, 1.10 as "1.1" and a long id rounded, which may be somebody else.
        if (all.get(holder) instanceof Double) {
            throw invalid("must have a string as its " + holder + ", or a whole number below 2^63");
        }
        Map<String, Object> used = new HashMap<>();
        JWTClaimsSet claims = new JWTClaimsSet.Builder().build();
        for (String name : Stream.concat(Stream.of(holder), others.stream()).toList()) {
            Object value = all.get(name);
            if (TIMES.contains(name) && value instanceof Number time && Math.abs(time.doubleValue()) > LATEST_SECONDS) {
                throw invalid("has an " + name + " that is out of range. It counts seconds");
            }
            used.put(name, value);
            try {
                claims = JWTClaimsSet.parse(used);
            } catch (ParseException _) {
                throw invalid("has a value of the wrong type as its " + name);
            }
        }
        return claims;
    }

    static Problem invalid(String cause) {
        return Guard.rejected("unauthorized", "The token " + cause + ".");
    }
}
