package larkspur.api;

import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import java.text.ParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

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
        List<JWK> keys = keysIn(text);
        require(
                keys.stream().noneMatch(JWK::isPrivate),
                "--staff-jwks holds a private or shared key. Give only the public keys");
        List<JWK> usable = keys.stream()
                .filter(key -> key.getKeyUse() == null || key.getKeyUse().equals(KeyUse.SIGNATURE))
                .filter(key -> key instanceof ECKey || (key instanceof RSAKey && key.size() >= SHORTEST_RSA_BITS))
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

    static List<JWK> keysIn(String jwks) {
        try {
            return jwks.isEmpty() ? List.of() : JWKSet.parse(jwks).getKeys();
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
