package larkspur.api;

import static larkspur.api.Rig.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** Only the listed sites' pages can read, and only a customer's orders. */
class AllowedOriginsTest {
    private static final String SHOP = "https://shop.example.com";
    private static final String GRANT = "access-control-allow-origin";

    private final Rig rig = new Rig();

    AllowedOriginsTest() {
        rig.api.allowOrigins(List.of(SHOP));
    }

    @Test
    void aListedPageSeesAnswersAndErrors() {
        HttpResponse preflight = preflight("GET", Rig.ORDERS, SHOP);
        HttpResponse own = list("alice", SHOP);
        HttpResponse foreign = list("bob", SHOP);

        assertThat(List.of(preflight, own, foreign)).map(HttpResponse::status).containsExactly(204, 200, 403);
        assertThat(List.of(preflight, own, foreign))
                .map(answer -> answer.headers().get(GRANT))
                .containsOnly(SHOP);
        assertThat(preflight.headers().get("access-control-allow-headers")).contains("authorization");
    }

    @Test
    void anotherOriginAndARemovedOneGetNoGrant() {
        for (String other : List.of(SHOP + ".example.org", "http://shop.example.com", "null")) {
            assertProblem(preflight("GET", Rig.ORDERS, other), 403, "forbidden");
            assertThat(list("alice", other).headers().get(GRANT)).isNull();
        }
        rig.api.allowOrigins(List.of());

        assertThat(list("alice", SHOP).headers().get(GRANT)).isNull();
    }

    @Test
    void noRouteThatNeedsAKeyIsShared() {
        assertProblem(preflight("POST", Rig.ORDERS, SHOP), 403, "forbidden");
        assertProblem(preflight("GET", "/v1/actions", SHOP), 403, "forbidden");
        assertThat(rig.send(HttpRequest.get("/v1/actions", Rig.OPERATOR.with("origin", SHOP)))
                        .headers()
                        .get(GRANT))
                .isNull();
    }

    private HttpResponse list(String tokensCustomer, String origin) {
        return rig.send(
                HttpRequest.get(Rig.ORDERS, TokensTest.bearerFor(tokensCustomer).with("origin", origin)));
    }

    private HttpResponse preflight(String method, String path, String origin) {
        return rig.send(HttpRequest.of(
                "OPTIONS", path, Headers.of("origin", origin, "access-control-request-method", method), new byte[0]));
    }
}
