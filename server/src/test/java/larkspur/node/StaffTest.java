package larkspur.node;

import static larkspur.node.KeyedCluster.OPERATOR_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import larkspur.testkit.SimulatedDisk;
import larkspur.transport.Headers;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Tokens of the company's identity provider, on a simulated cluster. */
class StaffTest {
    private static final String ISSUER = "https://login.example.com";
    private static final String ORDER = "/v1/customers/ada/orders/ord_1/";
    private static final List<Integer> NODES = List.of(0, 1, 2);

    private final RSAKey rsa = new RSAKeyGenerator(2048).keyID("r").generate();
    private final ECKey ec = new ECKeyGenerator(Curve.P_256).keyID("e").generate();
    private final KeyedCluster cluster = new KeyedCluster(3);

    StaffTest() throws JOSEException {}

    @BeforeEach
    void trustBothKeys() {
        assertThat(set(Map.of("staff_issuer", ISSUER, "staff_audience", "orders", "staff_jwks", publicly(rsa, ec)))
                        .text())
                .contains("\"staff_jwks\":\"", "staff_issuer");
    }

    @Test
    void eachScopeOpensItsOwnRoutesAndNoOthers() throws JOSEException {
        Map<String, String> needs = Map.of(
                "GET /v1/nodes",
                "read",
                "POST " + ORDER + "refunds",
                "refund",
                "POST " + ORDER + "cancel",
                "cancel",
                "POST " + ORDER + "replay",
                "operate",
                "POST /v1/customers/ada/erase",
                "operate",
                "POST /v1/nodes/9/gone",
                "operate",
                "GET /v1/settings",
                "operate",
                "PATCH /v1/settings",
                "operate",
                "POST /v1/customers/ada/orders",
                "nothing");
        for (String scope : List.of("read", "refund", "cancel", "pass:fraud", "operate", "openid")) {
            String token = signed(rsa, claims().claim("scope", "email " + scope));
            needs.forEach((route, needed) -> {
                String[] parts = route.split(" ", 2);
                int status = cluster.write(1, parts[0], parts[1], token, "").status();
                boolean granted = scope.equals(needed) || (scope.equals("operate") && !needed.equals("nothing"));
                assertThat(status)
                        .as("%s with %s", route, scope)
                        .matches(given -> granted ? given != 401 && given != 403 : given == 403);
            });
        }
    }

    @Test
    void scopesAreFoundWhereTheUsualProvidersPutThem() throws JOSEException {
        for (String claim : List.of("scp", "roles", "permissions")) {
            assertThat(cluster.get(0, "/v1/me", signed(ec, claims().claim(claim, List.of("refund", "other", "read"))))
                            .text())
                    .contains("{\"by\":\"staff:zoë\",\"scopes\":[\"read\",\"refund\"]}");
            assertThat(cluster.get(0, "/v1/me", signed(ec, claims().claim(claim, "refund read")))
                            .text())
                    .contains("[\"read\",\"refund\"]");
        }
    }

    @Test
    void aWordInTheNameOfARoleIsNoScope() throws JOSEException {
        for (Object roles : List.of(
                "May operate forklifts",
                List.of("May operate forklifts"),
                List.of(Map.of("value", "trainee", "display", "Must not operate anything")),
                List.of(List.of("no", "operate", "here")),
                Map.of("denied", "refund operate cancel"))) {
            assertThat(cluster.get(0, "/v1/me", signed(ec, claims().claim("roles", roles)))
                            .text())
                    .contains("\"scopes\":[]");
        }
    }

    @Test
    void aClaimThatWouldBeMisreadIsRefusedByItsName() throws JOSEException {
        Map<String, Object> odd =
                Map.of("nbf", 1L << 62, "exp", -9223372036854776L, "sub", 1.10, "cnf", Map.of("jkt", "abc"));
        for (var claim : odd.entrySet()) {
            HttpResponse response =
                    cluster.get(0, "/v1/me", signed(ec, operator().claim(claim.getKey(), claim.getValue())));

            assertThat(response.status()).as(claim.getKey()).isEqualTo(401);
            assertThat(response.text()).contains(" " + claim.getKey());
        }
    }

    @Test
    void aNameMayHaveAJoiner() throws JOSEException {
        assertThat(cluster.statuses(List.of(0), signed(ec, operator().subject("علی\u200Cرضا"))))
                .containsOnly(200);
    }

    @Test
    void aHeaderIsJudgedByThePartsThatMatter() throws JOSEException {
        assertThat(withHeader(header -> header.type(new JOSEObjectType("application/JWT")))
                        .status())
                .isEqualTo(200);
        assertThat(withHeader(header -> header.x509CertSHA256Thumbprint(Base64URL.encode("unlisted")))
                        .status())
                .isEqualTo(200);
        assertThat(withHeader(header -> header.type(new JOSEObjectType("logout+jwt")))
                        .text())
                .contains("401", "as its typ");
        assertThat(withHeader(header -> header.criticalParams(Set.of("x")).customParam("x", 1))
                        .text())
                .contains("401", "has a crit");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'kty':'EC','use':'enc','crv':'BP-256','x':'AQ','y':'AQ'}",
                "{'kty':'EC','crv':'BP-256','x':'AQ','y':'AQ'}",
                "{'kty':'OKP','crv':'Unknown','x':'AQ'}",
                "{'kty':'RSA','use':'sig','key_ops':['encrypt'],'n':'AQ','e':'AQAB'}",
                "{'kid':'none','d':null}"
            })
    void anOddKeyStopsNoRotation(String odd) throws JOSEException {
        Map<String, Object> next = ec.toPublicJWK().toJSONObject();
        next.putAll(Map.of("x5c", List.of("no certificate"), "exp", "soon"));
        String keys = "{\"keys\":[%s,%s]}"
                .formatted(odd.replace('\'', '"'), JsonMapper.shared().writeValueAsString(next));

        assertThat(set(Map.of("staff_jwks", keys)).status()).isEqualTo(200);
        assertThat(cluster.statuses(NODES, signed(rsa, operator()))).containsOnly(401);
        assertThat(cluster.statuses(NODES, signed(ec, operator()))).containsOnly(200);
    }

    @Test
    void aNodeThatIsOutOfTouchTellsOfTheNodesAndNotOfOrders() throws JOSEException {
        String token = signed(ec, operator());
        cluster.network().isolate(0);
        cluster.run(30);

        assertThat(cluster.get(0, "/v1/nodes", token).status()).isEqualTo(200);
        for (String list : List.of("waits", "refunds?status=failed", "actions", "dead-letters")) {
            assertThat(cluster.get(0, "/v1/" + list, token).text()).as(list).contains("can't tell which keys");
        }
    }

    @Test
    void caseDoesNotMatterInTheNameOfAWait() throws JOSEException {
        String token = signed(rsa, claims().claim("scope", "pass:FraudReview"));

        assertThat(cluster.write(1, "POST", ORDER + "waits/FraudReview/pass", token, "")
                        .status())
                .isNotIn(401, 403);
        assertThat(cluster.write(1, "POST", ORDER + "waits/grace/pass", token, "")
                        .status())
                .isEqualTo(403);
    }

    @ParameterizedTest
    @CsvSource({"pass:fraud, true", "amend, true", "pass:fraud amend, false", "operate, false"})
    void anAmendmentNeedsItsOwnScopeBesideThatOfThePass(String scopes, boolean refused) throws JOSEException {
        String token = signed(rsa, claims().claim("scope", scopes));

        assertThat(cluster.write(1, "POST", ORDER + "waits/fraud/pass", token, "{\"quantities\":[1]}")
                                .status()
                        == 403)
                .isEqualTo(refused);
    }

    @Test
    void aTokenThatIsNotTheProvidersOrNotForThisClusterIsRefused() throws JOSEException {
        SignedJWT withThePublicKey =
                new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), operator().build());
        withThePublicKey.sign(new MACSigner(rsa.toPublicKey().getEncoded()));
        List<String> tokens = List.of(
                signed(new RSAKeyGenerator(2048).keyID("r").generate(), operator()),
                signed(rsa, operator().issuer("https://elsewhere.example.com")),
                signed(rsa, operator().audience("wiki")),
                signed(rsa, operator().claim("exp", null)),
                signed(rsa, operator().claim("exp", 1000)),
                signed(
                        rsa,
                        operator()
                                .claim(
                                        "nbf",
                                        Instant.parse("2030-06-01T00:00:00Z").getEpochSecond())),
                signed(rsa, operator().subject("two\nlines")),
                withThePublicKey.serialize(),
                new PlainJWT(operator().build()).serialize(),
                "..");

        assertThat(tokens)
                .allSatisfy(
                        token -> assertThat(cluster.statuses(List.of(0), token)).containsOnly(401));
        assertThat(cluster.statuses(NODES, signed(rsa, operator()))).containsOnly(200);
    }

    @Test
    void forgedTokensGetFewChecksAndShutOutNobodyWhoIsSignedIn() throws JOSEException {
        String good = signed(rsa, operator());
        String forged = signed(new ECKeyGenerator(Curve.P_256).keyID("e").generate(), operator());
        assertThat(cluster.statuses(List.of(0), good)).containsOnly(200);

        assertThat(IntStream.range(0, 22)
                        .map(_ -> cluster.get(0, "/v1/me", forged).status()))
                .startsWith(401)
                .endsWith(503);
        assertThat(cluster.statuses(List.of(0), good)).containsOnly(200);
    }

    @Test
    void anotherSitesPageChangesNothingThroughAProxy() throws JOSEException {
        Headers headers = Headers.of("authorization", "Bearer " + signed(rsa, operator()));

        assertThat(cluster.write(0, "POST", "/v1/nodes/2/resume", headers.with("sec-fetch-site", "same-site"), "")
                        .status())
                .isEqualTo(403);
        assertThat(cluster.write(0, "POST", "/v1/nodes/2/resume", headers.with("sec-fetch-site", "same-origin"), "")
                        .status())
                .isEqualTo(202);
    }

    /** Over plain HTTP a browser sends no Sec-Fetch-Site. These are the types that a page can send elsewhere without a preflight. */
    @ParameterizedTest
    @CsvSource({
        "application/x-www-form-urlencoded, 403",
        "multipart/form-data, 403",
        "text/plain; x=application/json, 403",
        ", 403",
        "application/json; charset=utf-8, 202"
    })
    void anotherSitesFormChangesNothingOverPlainHttp(String type, int status) throws JOSEException {
        Headers headers = Headers.of("authorization", "Bearer " + signed(rsa, operator()))
                .with("origin", "http://wiki.corp.test");

        assertThat(cluster.write(
                                0,
                                "POST",
                                "/v1/nodes/2/resume",
                                type == null ? headers : headers.with("content-type", type),
                                "")
                        .status())
                .isEqualTo(status);
    }

    @Test
    void theRecordNamesWhoChangedASetting() throws JOSEException {
        set(Map.of("staff_name_claim", "email"));
        cluster.changeSettings(1, signed(rsa, operator().claim("email", "zoe@example.com")), "{'key_window': '9h'}");
        Headers acting = Headers.of("authorization", "Bearer " + OPERATOR_KEY).with("acting-for", "deploy job");
        cluster.write(2, "PATCH", "/v1/settings", acting, "{'key_window': '8h'}");

        assertThat(cluster.node(2).cluster().settingsAccess().changes())
                .extracting(change -> change.by())
                .endsWith("operator", "staff:zoe@example.com", "operator:deploy job");
    }

    @Test
    void aSigningKeyThatWasRemovedStaysRemovedOnOldFolders() throws JOSEException {
        String token = signed(rsa, operator());
        assertThat(cluster.statuses(NODES, token)).containsOnly(200);
        List<SimulatedDisk> copies =
                NODES.stream().map(node -> cluster.disk(node).backUp()).toList();

        assertThat(set(Map.of("staff_jwks", publicly(ec))).status()).isEqualTo(200);
        assertThat(cluster.statuses(NODES, token)).containsOnly(401);
        NODES.forEach(cluster::stop);
        NODES.forEach(node -> cluster.disk(node).restore(copies.get(node)));
        NODES.forEach(node -> cluster.start(node, KeyedCluster.FIRST_KEY));

        assertThat(cluster.watch(10, NODES, token).get(token)).containsOnly(503);
    }

    @Test
    void theSameKeysAgainChangeNothingAndUnusableOnesAreRefused() {
        long number = cluster.node(0).settings().number();

        assertThat(set(Map.of("staff_jwks", "\uFEFF" + publicly(ec, rsa) + "\r\n"))
                        .status())
                .isEqualTo(200);
        assertThat(set(Map.of("staff_jwks", new JWKSet(rsa).toString(false))).text())
                .contains("holds a private");
        assertThat(set(Map.of("staff_jwks", "<html>")).text()).contains("must be a JWK Set");
        assertThat(set(Map.of("staff_audience", "")).text()).contains("staff_audience is needed");
        assertThat(cluster.node(0).settings().number()).isEqualTo(number);
    }

    @Test
    void aClusterWithoutTheProvidersKeysSaysThatItLacksThem() throws JOSEException {
        assertThat(set(Map.of("staff_jwks", "")).status()).isEqualTo(200);

        assertThat(cluster.get(0, "/v1/me", signed(rsa, operator())).text())
                .contains("401", "needs the setting staff-jwks");
    }

    private HttpResponse withHeader(UnaryOperator<JWSHeader.Builder> parts) throws JOSEException {
        SignedJWT token = new SignedJWT(
                parts.apply(new JWSHeader.Builder(JWSAlgorithm.ES256)).build(),
                operator().build());
        token.sign(new ECDSASigner(ec));
        return cluster.get(0, "/v1/me", token.serialize());
    }

    private HttpResponse set(Map<String, String> settings) {
        return cluster.changeSettings(0, JsonMapper.shared().writeValueAsString(settings));
    }

    private static String publicly(JWK... keys) {
        return new JWKSet(List.of(keys)).toString();
    }

    private static JWTClaimsSet.Builder operator() {
        return claims().claim("scope", "operate");
    }

    private static JWTClaimsSet.Builder claims() {
        return new JWTClaimsSet.Builder()
                .issuer(ISSUER)
                .audience(List.of("account", "orders"))
                .subject("zoë")
                .claim("exp", Instant.parse("2031-01-01T00:00:00Z").getEpochSecond());
    }

    private static String signed(JWK key, JWTClaimsSet.Builder claims) throws JOSEException {
        JWSAlgorithm algorithm = key instanceof RSAKey ? JWSAlgorithm.RS256 : JWSAlgorithm.ES256;
        SignedJWT token = new SignedJWT(
                new JWSHeader.Builder(algorithm).keyID(key.getKeyID()).build(), claims.build());
        token.sign(key instanceof RSAKey signing ? new RSASSASigner(signing) : new ECDSASigner(key.toECKey()));
        return token.serialize();
    }
}
