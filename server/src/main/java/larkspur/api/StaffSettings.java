package larkspur.api;

import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.text.ParseException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whose tokens name the company's staff. With no keys, none are accepted.
 *
 * @param jwks the identity provider's public keys, as a JWK Set
 * @param nameClaim the claim that names a person in the records, or empty for {@code sub}
 */
public record StaffSettings(String issuer, String audience, String jwks, String nameClaim) {
    public static final StaffSettings NONE = new StaffSettings("", "", "", "");

    private static final int MOST_CHARACTERS = 64_000;
    private static final int SHORTEST_RSA_BITS = 2048;
    private static final Set<String> PRIVATE_PARTS = Set.of("d", "p", "q", "k", "priv");
    /** The library would refuse a key for a flaw in any other part. Release 0.6.0 finds a key by its thumbprint. */
    private static final Set<String> USED_PARTS =
            Set.of("kty", "kid", "use", "alg", "n", "e", "crv", "x", "y", "x5t#S256");

    /**
     * The settings as they are stored. The same keys give the same text, so a job that sends them every hour changes nothing.
     *
     * @throws IllegalArgumentException with a message that begins with the setting at fault
     */
    public static StaffSettings checked(String issuer, String audience, String jwks, String nameClaim) {
        String text = jwks.replaceFirst("^\uFEFF", "").strip();
        if (text.isEmpty()) {
            return new StaffSettings(issuer, audience, "", nameClaim);
        }
        require(
                text.length() <= MOST_CHARACTERS,
                "--staff-jwks may have at most %,d characters".formatted(MOST_CHARACTERS));
        require(!issuer.isEmpty(), "--staff-issuer is needed beside the keys. It is the iss of the staff's tokens");
        require(
                !audience.isEmpty(),
                "--staff-audience is needed beside the keys, or a token for any other application would pass");
        require(
                entriesOf(text).allMatch(key -> PRIVATE_PARTS.stream().allMatch(part -> key.get(part) == null)),
                "--staff-jwks holds a private or shared key. Give only the public keys");
        List<JWK> usable = keysIn(text).stream()
                .sorted(Comparator.comparing(JWK::toJSONString))
                .toList();
        require(
                !usable.isEmpty(),
                "--staff-jwks has no key for signatures that is EC, or RSA with at least " + SHORTEST_RSA_BITS
                        + " bits");
        return new StaffSettings(issuer, audience, new JWKSet(usable).toString(), nameClaim);
    }

    /** What an operator is shown in place of the keys. */
    public static String keyIdsIn(String jwks) {
        return keysIn(jwks).stream()
                .map(key -> Objects.requireNonNullElse(key.getKeyID(), "(no kid)"))
                .collect(Collectors.joining(","));
    }

    /** Those that can check a token. Any other is skipped, as RFC 7517 asks, since it must not stop the withdrawal of a key. */
    static List<JWK> keysIn(String jwks) {
        return jwks.isEmpty()
                ? List.of()
                : entriesOf(jwks).flatMap(entry -> usableKeyOf(entry).stream()).toList();
    }

    private static Optional<JWK> usableKeyOf(Map<String, Object> entry) {
        if ((entry.get("use") instanceof String use && !use.equals("sig"))
                || (entry.get("use") == null
                        && entry.get("key_ops") instanceof List<?> operations
                        && !operations.contains("verify")
                        && !operations.contains("sign"))) {
            return Optional.empty();
        }
        Map<String, Object> parts = new HashMap<>(entry);
        parts.keySet().retainAll(USED_PARTS);
        parts.values().removeIf(Objects::isNull);
        try {
            return Optional.of(JWK.parse(parts))
                    .filter(key -> key instanceof ECKey || (key instanceof RSAKey && key.size() >= SHORTEST_RSA_BITS));
        } catch (ParseException | RuntimeException _) {
            return Optional.empty();
        }
    }

    private static Stream<Map<String, Object>> entriesOf(String jwks) {
        try {
            return Stream.of(JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(jwks), "keys"))
                    .filter(Objects::nonNull);
        } catch (ParseException | RuntimeException _) {
            throw new IllegalArgumentException(
                    "--staff-jwks must be a JWK Set, like {\"keys\": [...]}, as the identity provider's jwks_uri serves it");
        }
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
