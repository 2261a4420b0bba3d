package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.api.Rig.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.GeneralSecurityException;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import larkspur.intake.v1.Reply;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** Tokens are put together by hand here, so that the library is not checked against itself. */
class TokensTest {
    private static final String HS256 = "{\"alg\": \"HS256\", \"typ\": \"JWT\"}";
    private static final String KEY = Rig.TOKEN_KEYS.getFirst();
    private static final long NOW = Rig.NOW.getEpochSecond();

    private final Rig rig = new Rig();

    static Headers bearerFor(String customer) {
        return bearer(token(claims(customer, NOW + 600)));
    }

    @Test
    void aTokenReadsItsCustomersOrdersAndNobodyElses() {
        String order = rig.post(Rig.ORDERS, Rig.PLACING, Rig.ORDER).headers().get("location");
        var placed = FakeCluster.order(rig.cluster.asked.getLast().request().getPlace());
        rig.cluster.reply((_, _) -> Reply.newBuilder().setOrder(placed));

        for (String path : List.of(Rig.ORDERS, order)) {
            assertThat(rig.send(HttpRequest.get(path, bearerFor("alice"))).status())
                    .isEqualTo(200);
            assertProblem(rig.send(HttpRequest.get(path, bearerFor("Alice"))), 403, "forbidden");
        }
        assertProblem(
                rig.post(Rig.ORDERS, bearerFor("alice").with("idempotency-key", "k2"), Rig.ORDER), 403, "forbidden");
    }

    @Test
    void everyKeyOfAListIsAccepted() {
        for (String key : Rig.TOKEN_KEYS) {
            assertThat(list(sign(HS256, claims("alice", NOW + 60), "HmacSHA256", key))
                            .status())
                    .isEqualTo(200);
        }
        assertThat(rig.post(Rig.ORDERS, bearer("next-shop-key").with("idempotency-key", "k"), Rig.ORDER)
                        .status())
                .isEqualTo(202);
        assertThat(rig.send(HttpRequest.get("/v1/actions", bearer("next-ops-key")))
                        .status())
                .isEqualTo(200);
        assertProblem(rig.send(HttpRequest.get("/v1/actions", bearer("next-shop-key"))), 403, "forbidden");
        assertRefused(KEY, "not one of this cluster's");
    }

    @Test
    void lifeIsBoundedBothWaysWithLeewayForClocks() {
        assertThat(list(token(claims("alice", NOW - 29))).status()).isEqualTo(200);
        assertProblem(list(token(claims("alice", NOW - 30))), 401, "token_expired");
        assertThat(list(token(claims("alice", NOW + 3630))).status()).isEqualTo(200);
        assertRefused(token(claims("alice", NOW + 3631)), "within 60 minutes");
        assertRefused(token(claims("alice", NOW * 1000)), "counts seconds");
        assertRefused(
                token(claims("alice", NOW + 600).replace("}", ", \"nbf\": " + (NOW + 31) + "}")), "not valid yet");
    }

    @Test
    void otherClaimsAreIgnoredWhateverTheirType() {
        String claims = claims("alice", NOW + 60).replace("}", ", \"jti\": 17, \"iss\": 42, \"iat\": \"now\"}");

        assertThat(list(token(claims)).status()).isEqualTo(200);
    }

    @Test
    void aTimeThatIsNoTimeIsRefusedByName() {
        String claims = claims("alice", NOW + 60);

        assertRefused(token(claims("alice", (1L << 61) + NOW + 60)), "exp that is out of range");
        assertRefused(token(claims.replace("}", ", \"nbf\": 1e300}")), "nbf that is out of range");
        assertRefused(token(claims.replace("}", ", \"nbf\": \"now\"}")), "wrong type as its nbf");
    }

    @Test
    void aNumberNamesACustomerOnlyIfItCanBeReadExactly() {
        Tokens tokens = new Tokens(Rig.TOKEN_KEYS, InstantSource.fixed(Rig.NOW));
        String claims = claims("alice", NOW + 60);

        for (String exact : List.of("42", "9223372036854775807")) {
            assertThat(tokens.customerOf(token(claims.replace("\"alice\"", exact))))
                    .isEqualTo(exact);
        }
        for (String inexact : List.of("1.10", "1e2", "9223372036854775808", "9223372036854775809")) {
            assertThatThrownBy(() -> tokens.customerOf(token(claims.replace("\"alice\"", inexact))))
                    .hasMessageContaining("string as its sub");
        }
    }

    @Test
    void onlyHs256UnderATokenKeyIsASignature() {
        String claims = claims("alice", NOW + 60);
        String[] bobs = token(claims("bob", NOW + 60)).split("\\.", -1);

        assertRefused(encode("{\"alg\": \"none\"}") + "." + encode(claims) + ".", "HS256");
        assertRefused(sign("{\"alg\": \"none\"}", claims, "HmacSHA256", KEY), "HS256");
        assertRefused(sign("{\"alg\": \"HS512\"}", claims, "HmacSHA512", KEY), "HS256");
        assertRefused(sign("{\"alg\": \"RS256\"}", claims, "HmacSHA256", KEY), "HS256");
        assertRefused(sign(HS256, claims, "HmacSHA256", "shop-key"), "not signed with");
        assertRefused(bobs[0] + "." + encode(claims) + "." + bobs[2], "not signed with");
    }

    @Test
    void aMalformedTokenIsRefusedWithItsCause() {
        String claims = claims("alice", NOW + 60);

        assertRefused(token(claims.replace("larkspur", "billing")), "aud");
        assertRefused(token(claims.replace("sub", "name")), "sub");
        assertRefused(token(claims.replace("exp", "iat")), "exp");
        assertRefused(token(claims("a".repeat(6000), NOW + 60)), "at most 6144");
        for (String odd : List.of("null", "[]", "{", "{\"alg\": null}", "{\"exp\": \"soon\"}", "[".repeat(1200))) {
            assertRefused(token(odd), "The token");
            assertRefused(sign(odd, claims, "HmacSHA256", KEY), "well-formed");
        }
        assertRefused("..", "well-formed");
    }

    @Test
    void withoutATokenKeyNoTokenIsAccepted() {
        assertThatThrownBy(() -> new Tokens(List.of(), InstantSource.fixed(Rig.NOW))
                        .customerOf(token(claims("alice", NOW + 60))))
                .hasMessageContaining("no --token-key");
    }

    @Test
    void keysThatWouldBeUnsafeAreRefusedWithoutBeingQuoted() {
        assertThatThrownBy(() -> new Keys(List.of("s"), List.of("o"), List.of("secret")))
                .hasMessageContaining("at least 32")
                .hasMessageNotContaining("secret");
        assertThatThrownBy(() -> new Keys(List.of("s", KEY), List.of("o"), List.of(KEY)))
                .hasMessageContaining("must differ");
        assertThatThrownBy(() -> new Keys(List.of("", "s"), List.of("o"), List.of()))
                .hasMessageContaining("--storefront-key");
        assertThat(Keys.of("secret-1", "secret-2").toString()).doesNotContain("secret");
    }

    private void assertRefused(String credential, String cause) {
        HttpResponse response = list(credential);
        assertProblem(response, 401, "unauthorized");
        assertThat(Rig.json(response).required("detail").asString())
                .contains(cause)
                .doesNotContain(credential);
    }

    private HttpResponse list(String credential) {
        return rig.send(HttpRequest.get(Rig.ORDERS, bearer(credential)));
    }

    private static Headers bearer(String credential) {
        return Headers.of("authorization", "Bearer " + credential);
    }

    private static String claims(String customer, long expiry) {
        return "{\"sub\": \"%s\", \"aud\": \"larkspur\", \"exp\": %d}".formatted(customer, expiry);
    }

    private static String token(String claims) {
        return sign(HS256, claims, "HmacSHA256", KEY);
    }

    private static String sign(String header, String claims, String algorithm, String key) {
        String signed = encode(header) + "." + encode(claims);
        try {
            Mac mac = Mac.getInstance(algorithm);
            mac.init(new SecretKeySpec(key.getBytes(UTF_8), algorithm));
            return signed + "."
                    + Base64.getUrlEncoder().withoutPadding().encodeToString(mac.doFinal(signed.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }

    private static String encode(String json) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(json.getBytes(UTF_8));
    }
}
