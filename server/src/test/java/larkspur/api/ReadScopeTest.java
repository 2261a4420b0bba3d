package larkspur.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import larkspur.intake.v1.Reply;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A change that has been made before can be asked for again, so its answer is a way to read any such order. */
class ReadScopeTest {
    private final Rig rig = new Rig();
    private final ECKey key = new ECKeyGenerator(Curve.P_256).generate();

    ReadScopeTest() throws JOSEException {}

    @BeforeEach
    void answerEverythingWithOneOrder() {
        rig.post(Rig.ORDERS, Rig.PLACING, Rig.ORDER);
        Reply.Builder order = Reply.newBuilder()
                .setOrder(
                        FakeCluster.order(rig.cluster.asked.getFirst().request().getPlace()));
        rig.cluster.shards = (_, _) -> FakeCluster.answer(order);
        rig.api.replaceKeys(new AcceptedKeys(
                List.of(),
                List.of(),
                List.of(),
                new StaffSettings("issuer", "orders", new JWKSet(key).toString(), ""),
                List.of(),
                Optional::empty,
                () -> AcceptedKeys.Freshness.FRESH));
    }

    @ParameterizedTest
    @CsvSource({"pass:payment, waits/payment/wake", "pass:fraud, waits/fraud/pass", "cancel, cancel"})
    void aChangeShowsTheOrderOnlyToThoseWhoMayRead(String scope, String route) throws JOSEException {
        assertThat(post(route, scope).propertyNames()).containsExactly("id", "customer", "version", "status");
        assertThat(post(route, scope + " read").at("/ship_to/city").asString()).isEqualTo("Springfield");
        assertThat(post(route, "operate").at("/ship_to/city").asString()).isEqualTo("Springfield");
    }

    private JsonNode post(String route, String scopes) throws JOSEException {
        SignedJWT token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.ES256),
                new JWTClaimsSet.Builder()
                        .issuer("issuer")
                        .audience("orders")
                        .subject("eve")
                        .claim("exp", Rig.NOW.getEpochSecond() + 60)
                        .claim("scope", scopes)
                        .build());
        token.sign(new ECDSASigner(key));
        Headers headers = Headers.of("authorization", "Bearer " + token.serialize());
        var exchange = new RecordedExchange(HttpRequest.of("POST", Rig.ORDERS + "/o1/" + route, headers, new byte[0]));
        rig.simulation.loop().execute(() -> rig.api.handle(exchange));
        rig.simulation.runUntil(() -> !exchange.responses().isEmpty(), Duration.ofMinutes(1));
        assertThat(exchange.responses().getFirst().status()).isEqualTo(202);
        return Rig.json(exchange.responses().getFirst());
    }
}
