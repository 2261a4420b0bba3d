package larkspur.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import larkspur.checks.Calls.Call;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.openapitools.client.ApiException;
import org.openapitools.client.JSON;
import org.openapitools.client.model.Problem;

/** A client from OpenAPI Generator against a running cluster, whose cluster.json the property {@code cluster} names. */
class GeneratedClientTest {
    /** @param roles empty if anyone may call it */
    private record Operation(String method, String path, List<String> roles) {}

    private static final Map<String, Operation> OPERATIONS = new HashMap<>();
    private static List<Caller> callers;
    private static List<Call> calls;

    @BeforeAll
    static void prepare() throws Exception {
        Caller storefront = new Caller("storefront");
        Caller operator = new Caller("operator");
        callers = List.of(new Caller(Caller.NOBODY), new Caller("customer"), storefront, operator);
        operator.api.openApi();
        JsonObject paths =
                JsonParser.parseString(operator.lastBody).getAsJsonObject().getAsJsonObject("paths");
        for (String path : paths.keySet()) {
            paths.getAsJsonObject(path).asMap().forEach((method, described) -> {
                JsonObject operation = described.getAsJsonObject();
                List<String> roles = operation.getAsJsonArray("security").asList().stream()
                        .map(scheme -> scheme.getAsJsonObject().get("bearer").getAsString())
                        .toList();
                OPERATIONS.put(
                        operation.get("operationId").getAsString(),
                        new Operation(method.toUpperCase(Locale.ROOT), path, roles));
            });
        }
        calls = Calls.prepare(storefront.api, operator.api);
    }

    @Test
    void everyOperationThatTheNodeDescribesHasACall() {
        assertThat(calls).map(Call::operationId).as("the calls in Calls.java").hasSameElementsAs(OPERATIONS.keySet());
    }

    @TestFactory
    Stream<DynamicTest> everyCallWorksOrIsRefusedAsItsKeyAllows() {
        return calls.stream()
                .flatMap(call -> callers.stream()
                        .map(caller ->
                                dynamicTest(call.operationId() + " as " + caller.role, () -> check(call, caller))));
    }

    private static void check(Call call, Caller caller) throws Exception {
        Operation operation = OPERATIONS.get(call.operationId());
        if (!operation.roles.isEmpty() && !operation.roles.contains(caller.role)) {
            assertRefused(call, caller, caller.role.equals(Caller.NOBODY) ? "unauthorized" : "forbidden");
        } else if (!call.conflict().isEmpty()) {
            assertRefused(call, caller, call.conflict());
        } else {
            Object answer = call.invocation().on(caller.api);
            if (answer instanceof String text) {
                assertThat(text).isEqualTo(caller.lastBody);
            } else {
                assertHoldsAllOf(answer, caller.lastBody);
            }
        }
        assertThat(caller.lastResponse.request().method()).isEqualTo(operation.method);
        assertThat(caller.lastResponse.request().url().encodedPath())
                .matches(operation.path.replaceAll("\\{\\w+}", "[^/]+"));
    }

    private static void assertRefused(Call call, Caller caller, String code) throws Exception {
        ApiException refusal =
                catchThrowableOfType(ApiException.class, () -> call.invocation().on(caller.api));
        assertThat(refusal).as(call.operationId() + " as " + caller.role).isNotNull();
        Problem problem = Problem.fromJson(refusal.getResponseBody());
        assertThat(problem.getCode().getValue()).as(caller.lastBody).isEqualTo(code);
        assertHoldsAllOf(problem, caller.lastBody);
    }

    /** A client can drop a field or cut a number short without throwing, so its object is written out and compared. */
    private static void assertHoldsAllOf(Object read, String sent) {
        assertThat(values(JSON.getGson().toJsonTree(read))).isEqualTo(values(JsonParser.parseString(sent)));
    }

    /** Each value that is not null, by its path, in one spelling. */
    private static Map<String, Object> values(JsonElement json) {
        Map<String, Object> values = new TreeMap<>();
        collect(json, "", values);
        return values;
    }

    private static void collect(JsonElement json, String path, Map<String, Object> values) {
        if (json.isJsonObject()) {
            json.getAsJsonObject().asMap().forEach((name, value) -> collect(value, path + "/" + name, values));
        } else if (json.isJsonArray()) {
            for (int i = 0; i < json.getAsJsonArray().size(); i++) {
                collect(json.getAsJsonArray().get(i), path + "/" + i, values);
            }
        } else if (json.isJsonPrimitive() && json.getAsJsonPrimitive().isNumber()) {
            values.put(path, json.getAsBigDecimal().stripTrailingZeros());
        } else if (json.isJsonPrimitive()) {
            String text = json.getAsString();
            values.put(path, text.matches("\\d{4}-\\d\\d-\\d\\dT.*Z") ? OffsetDateTime.parse(text) : text);
        }
    }
}
