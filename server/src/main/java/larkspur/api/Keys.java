package larkspur.api;

import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The secrets that the API accepts. Each kind is a list, so that a new one can come in while the old one is still in use.
 *
 * @param token those that customers' tokens are signed with. With none, no token is accepted
 */
public record Keys(List<String> storefront, List<String> operator, List<String> token) {
    /** HS256 needs 256 bits, and whoever holds a token can guess at its key at leisure. */
    private static final int SHORTEST_TOKEN_KEY = 32;

    public Keys {
        storefront = checked("--storefront-key", storefront);
        operator = checked("--operator-key", operator);
        token = checked("--token-key", token);
        require(!storefront.isEmpty() && !operator.isEmpty(), "--storefront-key and --operator-key must both be set");
        require(
                token.stream().allMatch(key -> key.length() >= SHORTEST_TOKEN_KEY),
                "--token-key must have at least " + SHORTEST_TOKEN_KEY
                        + " characters; `openssl rand -hex 24` makes one");
        List<String> all =
                Stream.of(storefront, operator, token).flatMap(List::stream).toList();
        require(
                new HashSet<>(all).size() == all.size(),
                "--storefront-key, --operator-key and --token-key must differ, since each grants other rights");
    }

    /** One key for each role, and no tokens. */
    public static Keys of(String storefront, String operator) {
        return new Keys(List.of(storefront), List.of(operator), List.of());
    }

    public boolean contains(String secret) {
        return storefront.contains(secret) || operator.contains(secret) || token.contains(secret);
    }

    /** Only counts, so that it can be logged. */
    @Override
    public String toString() {
        return "%d storefront, %d operator and %d token keys"
                .formatted(storefront.size(), operator.size(), token.size());
    }

    /** A key travels in a header, where anything but visible ASCII would arrive changed. */
    private static List<String> checked(String option, List<String> keys) {
        require(
                keys.stream().allMatch(key -> key.matches("\\p{Graph}+")),
                option + " must be visible ASCII characters, without spaces, and with a comma between two keys");
        // Taken as they are, these would make one key that no caller has out of a list of those that callers do have.
        require(
                keys.stream().noneMatch(key -> key.matches("[\"'\\[].*|.*[\"'\\]]|.*;.*")),
                option + " must be written as KEY or OLD,NEW, without quotes, brackets or semicolons");
        return keys.stream().distinct().toList();
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
