package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.api.Rig.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.swagger.v3.parser.OpenAPIV3Parser;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RoutesTest {
    private final Rig rig = new Rig();

    @Test
    void theProbesAnswerOptionsAsTheyAnswerGet() {
        for (String probe : List.of("/livez", "/healthz", "/readyz")) {
            assertThat(rig.send(HttpRequest.of("OPTIONS", probe, Rig.OPERATOR, new byte[0]))
                            .status())
                    .isEqualTo(rig.get(probe).status());
        }
        assertThat(rig.send(HttpRequest.of("OPTIONS", "/v1/orders", Rig.OPERATOR, new byte[0]))
                        .status())
                .isEqualTo(405);
    }

    @Test
    void everyRouteTakesTheKeysThatItsDescriptionNames() {
        for (Route route : rig.api.routes()) {
            List<String> roles = OpenApi.operation(route)
                    .required("security")
                    .valueStream()
                    .map(scheme -> scheme.required("bearer").required(0).asString())
                    .toList();
            assertThat(roles.isEmpty()).as(route.name()).isEqualTo(!route.name().contains("/v1/"));
            if (!roles.isEmpty()) {
                for (String wrong :
                        List.of("", "ops-key", "Basic ops-key", "Bearer ", "Bearer ops-ke", "Bearer OPS-KEY")) {
                    HttpResponse response =
                            call(route, wrong.isEmpty() ? Headers.NONE : Headers.of("authorization", wrong));
                    assertProblem(response, 401, "unauthorized");
                    assertThat(response.headers().get("www-authenticate")).startsWith("Bearer ");
                }
                // The unknown parameter is refused only once the key has passed.
                assertThat(call(route, Rig.STOREFRONT).status())
                        .as(route.name())
                        .isEqualTo(roles.contains("storefront") ? 400 : 403);
                assertThat(call(route, Rig.OPERATOR).status())
                        .as(route.name())
                        .isEqualTo(roles.contains("operator") ? 400 : 403);
                assertThat(call(route, TokensTest.bearerFor("x")).status())
                        .as(route.name())
                        .isEqualTo(roles.contains("customer") ? 400 : 403);
            }
        }
        assertThat(rig.cluster.asked).isEmpty();
    }

    @Test
    void theDescriptionHasTheRoutesAndTheirParameters() {
        assertThat(Rig.json(rig.send(HttpRequest.get("/openapi.json", Headers.NONE))))
                .isEqualTo(OpenApi.DOCUMENT);
        assertThat(OpenApi.DOCUMENT
                        .required("paths")
                        .valueStream()
                        .mapToInt(JsonNode::size)
                        .sum())
                .isEqualTo(rig.api.routes().size());
        for (Route route : rig.api.routes()) {
            assertThat(OpenApi.operation(route)
                            .path("parameters")
                            .valueStream()
                            .map(OpenApi::resolve)
                            .filter(parameter -> parameter.get("in").asString().equals("query"))
                            .map(parameter -> parameter.get("name").asString()))
                    .containsExactlyElementsOf(route.parameters());
        }
    }

    @Test
    void theDescriptionIsValidOpenApi() {
        var parsed = new OpenAPIV3Parser().readContents(OpenApi.DOCUMENT.toString());

        assertThat(parsed.getMessages()).isEmpty();
        assertThat(parsed.isOpenapi31()).isTrue();
    }

    /** A generator takes 32 bits where it is not told. */
    @Test
    void everyIntegerOfTheDescriptionHasAWidth() {
        assertThat(integersWithoutAFormat(OpenApi.DOCUMENT)).isEmpty();
    }

    /** A generated client reads every success of an operation as the first. */
    @Test
    void allSuccessesOfAnOperationHaveOneSchema() {
        for (Route route : rig.api.routes()) {
            assertThat(OpenApi.operation(route)
                            .required("responses")
                            .propertyStream()
                            .filter(response -> response.getKey().startsWith("2"))
                            .map(response -> response.getValue().required("content"))
                            .distinct())
                    .as(route.name())
                    .hasSize(1);
        }
    }

    @Test
    void tellsAnUnknownPathFromAnUnknownMethod() {
        for (String path : List.of("/", "", "*", "/v1/baskets", "/v1/customers/alice/orders/o1/x")) {
            assertProblem(rig.get(path), 404, "not_found");
        }
        HttpResponse response = rig.send(HttpRequest.of("DELETE", Rig.ORDERS, Rig.OPERATOR, new byte[0]));
        assertProblem(response, 405, "method_not_allowed");
        assertThat(response.headers().get("allow")).isEqualTo("GET, HEAD, POST");
        assertThat(rig.send(HttpRequest.of("HEAD", "/healthz?t=1", Headers.NONE, new byte[0]))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void countsByRouteAndNeverByWhatTheCallerWrote() {
        rig.post(Rig.ORDERS, Rig.PLACING, Rig.ORDER);
        rig.post(Rig.ORDERS.replace("alice", "bob"), Rig.PLACING, Rig.ORDER);
        rig.get("/alice");
        rig.cluster.down.addAll(ClusterEndpoints.upTo(3));
        rig.get(Rig.ORDERS + "/o1?wait=1");
        assertThat(rig.send(HttpRequest.get("/metrics", Headers.NONE)).text())
                .contains(
                        "larkspur_http_requests_seconds_count{method=\"POST\",route=\"/v1/customers/{customer}/orders\",status=\"202\"} 2")
                .contains("_sum{method=\"GET\",route=\"/v1/customers/{customer}/orders/{id}?wait\",status=\"503\"} 5.0")
                .doesNotContain("alice");
    }

    @Test
    void noRouteIgnoresABody() {
        for (Route route : rig.api.routes()) {
            if (route.access() != Access.ANYONE && !OpenApi.operation(route).has("requestBody")) {
                String path = String.join("/", route.segments()).replace("{customer}", "x");
                String id = Map.of(
                                "nodes",
                                "1",
                                "replays",
                                "replay_1",
                                "cancellations",
                                "cancel_1",
                                "dismissals",
                                "dismiss_1")
                        .getOrDefault(route.segments().get(2), "x");
                HttpResponse response = rig.send(HttpRequest.of(
                        route.method(), path.replace("{id}", id), Rig.OPERATOR, "{\"dry_run\": true}".getBytes(UTF_8)));

                assertThat(response.status())
                        .as(route.name())
                        .isIn(route.method().equals("GET") ? List.of(400, 404) : List.of(400));
                assertThat(rig.cluster.asked).as(route.name()).isEmpty();
            }
        }
    }

    private static Stream<JsonNode> integersWithoutAFormat(JsonNode node) {
        JsonNode type = node.path("type");
        boolean integer = (type.isArray() ? type.path(0) : type).stringValue("").equals("integer");
        return integer && !node.has("format")
                ? Stream.of(node)
                : node.valueStream().flatMap(RoutesTest::integersWithoutAFormat);
    }

    private HttpResponse call(Route route, Headers headers) {
        String path = String.join("/", route.segments()).replaceAll("\\{\\w+}", "x");
        return rig.send(HttpRequest.of(route.method(), path + "?unknown", headers, new byte[0]));
    }
}
