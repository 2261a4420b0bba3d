package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static larkspur.api.TokenClaims.invalid;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.security.MessageDigest;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Verifies customers' tokens: JWTs that the storefront signs with HS256. No message quotes any part of one. */
final class Tokens {
    private static final String AUDIENCE = "larkspur";
    /** A token can't be taken back, except along with all others by removing its key. */
    private static final Duration LONGEST_LIFE = Duration.ofHours(1);
    /** How far the storefront's clock may be from a node's. */
    private static final Duration LEEWAY = Duration.ofSeconds(30);
    /** Bounds the parsing that a stranger can cause. The longest customer id takes 4,080 if its signer escapes each character. */
    private static final int MAX_CHARS = 6144;

    private final List<JWSVerifier> verifiers;
    private final InstantSource clock;
    private byte[] lastToken = {};
    private @Nullable JWTClaimsSet lastClaims;

    Tokens(List<String> keys, InstantSource clock) {
        this.verifiers = keys.stream().map(Tokens::verifier).toList();
        this.clock = clock;
    }

    /** Only chooses between two ways to refuse: as a wrong key, or as a bad token. */
    static boolean resembles(String credential) {
        return credential.indexOf('.') != credential.lastIndexOf('.');
    }

    /** The customer that a valid token names. Throws a 401 for any other. */
    String customerOf(String token) {
        JWTClaimsSet claims = rememberedClaims(token);
        if (!claims.getAudience().contains(AUDIENCE)) {
            throw invalid("must have \"" + AUDIENCE + "\" as its aud");
        }
        if (claims.getSubject() == null || claims.getExpirationTime() == null) {
            throw invalid("must have the customer as its sub, and an exp");
        }
        Instant now = clock.instant();
        Instant expiry = claims.getExpirationTime().toInstant();
        if (!expiry.isAfter(now.minus(LEEWAY))) {
            throw Guard.rejected("token_expired", "The token has expired.");
        }
        if (expiry.isAfter(now.plus(LONGEST_LIFE).plus(LEEWAY))) {
            throw invalid("must expire within " + LONGEST_LIFE.toMinutes() + " minutes. Its exp counts seconds");
        }
        if (claims.getNotBeforeTime() != null
                && claims.getNotBeforeTime().toInstant().isAfter(now.plus(LEEWAY))) {
            throw invalid("is not valid yet");
        }
        return claims.getSubject();
    }

    /** Checking a signature costs several times what a read does, and a caller who floods the node sends one token throughout. */
    private JWTClaimsSet rememberedClaims(String token) {
        byte[] given = token.getBytes(ISO_8859_1);
        if (lastClaims == null || !MessageDigest.isEqual(given, lastToken)) {
            lastClaims = signedClaims(token);
            lastToken = given;
        }
        return lastClaims;
    }

    private JWTClaimsSet signedClaims(String token) {
        if (verifiers.isEmpty()) {
            throw invalid(
                    "can't be checked, since the cluster has no --token-key. A token of the staff needs the setting staff-jwks");
        }
        if (token.length() > MAX_CHARS) {
            throw invalid("must have at most " + MAX_CHARS + " characters");
        }
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            if (!jwt.getHeader().getAlgorithm().equals(JWSAlgorithm.HS256)) {
                throw invalid("must be signed with HS256, or else be the staff's, which needs the setting staff-jwks");
            }
            for (JWSVerifier verifier : verifiers) {
                if (jwt.verify(verifier)) {
                    return TokenClaims.of(jwt, "sub", List.of("aud", "exp", "nbf"));
                }
            }
            throw invalid("is not signed with one of this cluster's token keys");
        } catch (Problem problem) {
            throw problem;
        } catch (ParseException | JOSEException | RuntimeException _) {
            // The library throws unchecked exceptions on some odd headers, and a stranger must not be able to fill the
            // log.
            throw invalid("must be a well-formed JWT, signed with HS256");
        }
    }

    private static JWSVerifier verifier(String key) {
        try {
            return new MACVerifier(key);
        } catch (JOSEException tooShort) {
            throw new IllegalArgumentException(tooShort);
        }
    }
}
