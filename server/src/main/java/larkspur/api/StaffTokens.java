package larkspur.api;

import static larkspur.api.TokenClaims.invalid;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Verifies the tokens that the company's identity provider signs for its staff. No message quotes any part of one. */
final class StaffTokens {
    /** A person, and what they may do. */
    record Member(String name, Set<String> scopes, Instant notBefore, Instant expiry) {}

    private static final Duration LEEWAY = Duration.ofSeconds(30);
    private static final int MAX_CHARS = 16_384;
    private static final int REMEMBERED = 256;

    /** A signature takes up to a few milliseconds of the thread that also serves orders, so strangers get only so many a second. */
    private static final int FAILURES_PER_SECOND = 20;

    /** Identity providers differ in where they put what an application has been granted. */
    private static final List<String> SCOPE_CLAIMS = List.of("scope", "scp", "roles", "permissions");

    /** OAuth defines these as texts with spaces between the scopes. */
    private static final Set<String> OAUTH_CLAIMS = Set.of("scope", "scp");

    private static final List<String> CLAIMS = Stream.concat(
                    Stream.of("iss", "aud", "exp", "nbf"), SCOPE_CLAIMS.stream())
            .toList();

    /** A media type, whose prefix may be left out. */
    private static final Pattern TYPE = Pattern.compile("(?i)(application/)?(at\\+)?jwt");

    private final StaffSettings settings;
    private final InstantSource clock;
    private final List<JWK> keys;
    /** The one that was used longest ago comes first. */
    private final LinkedHashMap<String, Member> verified = new LinkedHashMap<>(16, 0.75f, true);

    private long failingSecond;
    private int failures;

    StaffTokens(StaffSettings settings, InstantSource clock) {
        this.settings = settings;
        this.clock = clock;
        this.keys = StaffSettings.keysIn(settings.jwks());
    }

    /** Whether it is for this class to judge. A customer's token is signed with a shared key. */
    boolean isMeant(String token) {
        try {
            return verified.containsKey(token)
                    || !JWSAlgorithm.Family.HMAC_SHA.contains(
                            JWSHeader.parse(new Base64URL(token.substring(0, token.indexOf('.'))))
                                    .getAlgorithm());
        } catch (ParseException | RuntimeException _) {
            return false;
        }
    }

    /** Throws a 401 for a token that is not valid now. */
    Member memberOf(String token) {
        Member member = verified.computeIfAbsent(token, this::verify);
        if (verified.size() > REMEMBERED) {
            verified.pollFirstEntry();
        }
        Instant now = clock.instant();
        if (!member.expiry.isAfter(now.minus(LEEWAY))) {
            throw Guard.rejected("token_expired", "The token has expired.");
        }
        if (member.notBefore.isAfter(now.plus(LEEWAY))) {
            throw invalid("is not valid yet");
        }
        return member;
    }

    private Member verify(String token) {
        if (token.length() > MAX_CHARS) {
            throw invalid("must have at most " + MAX_CHARS + " characters");
        }
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            requireKnownKind(jwt.getHeader());
            Member member = memberIn(jwt);
            requireSigned(jwt);
            return member;
        } catch (Problem problem) {
            throw problem;
        } catch (ParseException | RuntimeException _) {
            throw invalid("must be a well-formed JWT");
        }
    }

    /** Other kinds, such as a logout token, are signed with the same keys. */
    private static void requireKnownKind(JWSHeader header) {
        if (header.getType() != null
                && !TYPE.matcher(header.getType().getType()).matches()) {
            throw invalid("must have JWT or at+jwt as its typ, or none");
        }
        if (header.getCriticalParams() != null) {
            throw invalid("has a crit in its header, and nodes know no extension");
        }
    }

    private void requireSigned(SignedJWT jwt) {
        long second = clock.instant().getEpochSecond();
        if (second != failingSecond) {
            failingSecond = second;
            failures = 0;
        }
        if (failures >= FAILURES_PER_SECOND) {
            throw Problem.unavailable(
                    "This node is being sent many forged tokens, and checks no new one for a second.");
        }
        if (keys.stream().noneMatch(key -> hasSigned(key, jwt))) {
            failures++;
            throw invalid("is not signed with one of the keys in staff-jwks, which may be out of date");
        }
    }

    /** A certificate's thumbprint in the header is only a hint, which the key set need not repeat. */
    private static boolean hasSigned(JWK key, SignedJWT jwt) {
        JWSHeader header = jwt.getHeader();
        if ((header.getKeyID() != null && !header.getKeyID().equals(key.getKeyID()))
                || (key.getAlgorithm() != null && !key.getAlgorithm().equals(header.getAlgorithm()))) {
            return false;
        }
        try {
            return jwt.verify(key instanceof RSAKey rsa ? new RSASSAVerifier(rsa) : new ECDSAVerifier(key.toECKey()));
        } catch (JOSEException _) {
            // The token's algorithm is not for this kind of key.
            return false;
        }
    }

    private Member memberIn(SignedJWT jwt) throws ParseException {
        String nameClaim = settings.nameClaim().isEmpty() ? "sub" : settings.nameClaim();
        JWTClaimsSet claims = TokenClaims.of(jwt, nameClaim, CLAIMS);
        if (!settings.issuer().equals(claims.getIssuer())) {
            throw invalid("must have the setting staff-issuer as its iss");
        }
        if (!claims.getAudience().contains(settings.audience())) {
            throw invalid("must have the setting staff-audience in its aud");
        }
        if (claims.getExpirationTime() == null
                || !(claims.getClaim(nameClaim) instanceof String name)
                || !Authors.isName(name)) {
            throw invalid("must have an exp, and a name of " + Authors.RULE + " as its " + nameClaim);
        }
        Set<String> scopes = SCOPE_CLAIMS.stream()
                .flatMap(claim -> scopesIn(claim, claims.getClaim(claim)))
                // Case does not matter in a wait's name.
                .map(scope -> scope.startsWith("pass:") ? WaitsInput.normalized(scope) : scope)
                .collect(Collectors.toUnmodifiableSet());
        return new Member(
                name,
                scopes,
                claims.getNotBeforeTime() == null
                        ? Instant.MIN
                        : claims.getNotBeforeTime().toInstant(),
                claims.getExpirationTime().toInstant());
    }

    /**
     * A role's name may have spaces, and one such as "May operate forklifts" must grant nothing. So an entry of a list is one name. A person's
     * only role may come as a text, which is taken for several scopes only if it has no other word.
     */
    private static Stream<String> scopesIn(String name, @Nullable Object claim) {
        return switch (claim) {
            case String text -> {
                List<String> words = List.of(text.strip().split(" +"));
                yield OAUTH_CLAIMS.contains(name) || words.stream().allMatch(Scopes::isKnown)
                        ? words.stream()
                        : Stream.of(text);
            }
            case List<?> list -> list.stream().filter(String.class::isInstance).map(String.class::cast);
            case null, default -> Stream.empty();
        };
    }
}
