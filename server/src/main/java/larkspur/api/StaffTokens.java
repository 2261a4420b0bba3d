package larkspur.api;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

    private final StaffSettings settings;
    private final InstantSource clock;
    private final DefaultJWTProcessor<SecurityContext> signatures = new DefaultJWTProcessor<>();
    /** The one that was used longest ago comes first. */
    private final LinkedHashMap<String, Member> verified = new LinkedHashMap<>(16, 0.75f, true);

    private long failingSecond;
    private int failures;

    StaffTokens(StaffSettings settings, InstantSource clock) {
        this.settings = settings;
        this.clock = clock;
        Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
        algorithms.addAll(JWSAlgorithm.Family.EC);
        signatures.setJWSKeySelector(new JWSVerificationKeySelector<>(
                algorithms, new ImmutableJWKSet<>(new JWKSet(StaffSettings.keysIn(settings.jwks())))));
        signatures.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), new JOSEObjectType("application/at+jwt"), null));
        // The claims are judged here, by this node's clock and with a message for each fault.
        signatures.setJWTClaimsSetVerifier(null);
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
            Member member = memberIn(jwt.getJWTClaimsSet());
            requireSigned(jwt);
            return member;
        } catch (Problem problem) {
            throw problem;
        } catch (ParseException | RuntimeException _) {
            throw invalid("must be a well-formed JWT");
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
        try {
            signatures.process(jwt, null);
        } catch (BadJOSEException | JOSEException _) {
            failures++;
            throw invalid("is not signed with one of the keys in staff-jwks, which may be out of date");
        }
    }

    private Member memberIn(JWTClaimsSet claims) {
        if (!settings.issuer().equals(claims.getIssuer())) {
            throw invalid("must have the setting staff-issuer as its iss");
        }
        if (!claims.getAudience().contains(settings.audience())) {
            throw invalid("must have the setting staff-audience in its aud");
        }
        String nameClaim = settings.nameClaim().isEmpty() ? "sub" : settings.nameClaim();
        if (claims.getExpirationTime() == null
                || !(claims.getClaim(nameClaim) instanceof String name)
                || !Authors.isName(name)) {
            throw invalid("must have an exp, and a name of " + Authors.RULE + " as its " + nameClaim);
        }
        Set<String> scopes = SCOPE_CLAIMS.stream()
                .map(claims::getClaim)
                .<Object>flatMap(claim -> claim instanceof List<?> list ? list.stream() : Stream.ofNullable(claim))
                .flatMap(text -> Stream.of(String.valueOf(text).split(" ")))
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

    private static Problem invalid(String cause) {
        return Guard.rejected("unauthorized", "The token " + cause + ".");
    }
}
