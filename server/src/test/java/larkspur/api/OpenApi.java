package larkspur.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SchemaRegistryConfig;
import com.networknt.schema.SpecificationVersion;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import larkspur.transport.HttpResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Holds answers against the published description. */
public final class OpenApi {
    public static final JsonNode DOCUMENT =
            JsonMapper.shared().readTree(HttpApi.class.getResourceAsStream("openapi.json"));

    private static final SchemaRegistry REGISTRY = SchemaRegistry.withDefaultDialect(
            SpecificationVersion.DRAFT_2020_12,
            builder -> builder.schemaRegistryConfig(
                    SchemaRegistryConfig.builder().formatAssertionsEnabled(true).build()));
    private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

    private OpenApi() {}

    static JsonNode operation(Route route) {
        return DOCUMENT.required("paths")
                .required(String.join("/", route.segments()))
                .required(route.method().toLowerCase(Locale.ROOT));
    }

    static JsonNode resolve(JsonNode node) {
        return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asString().substring(1)) : node;
    }

    public static void check(JsonNode operation, HttpResponse response) {
        JsonNode responses = operation.required("responses");
        String status = Integer.toString(response.status());
        JsonNode described = resolve(responses.required(responses.has(status) ? status : status.charAt(0) + "XX"));
        described.path("headers").forEachEntry((name, header) -> {
            if (header.path("required").asBoolean(false)) {
                assertThat(response.headers().get(name.toLowerCase(Locale.ROOT)))
                        .as(name)
                        .isNotNull();
            }
        });
        if (!described.has("content")) {
            assertThat(response.body()).isEmpty();
            return;
        }
        String type = response.headers().get("content-type").split(";", 2)[0];
        JsonNode schema = described.required("content").required(type).required("schema");
        if (type.endsWith("json")) {
            JsonNode body = JsonMapper.shared().readTree(response.body());
            assertThat(SCHEMAS.computeIfAbsent(schema, OpenApi::compile).validate(body))
                    .as(response.text())
                    .isEmpty();
        }
    }

    /** Callers are told to expect new fields, but here one that is not described is a failure. */
    private static Schema compile(JsonNode schema) {
        ObjectNode root = (ObjectNode) schema.deepCopy();
        JsonNode components = DOCUMENT.required("components").deepCopy();
        for (JsonNode object : List.copyOf(components.required("schemas").values())) {
            if (object.has("properties")) {
                ((ObjectNode) object).put("additionalProperties", false);
            }
        }
        return REGISTRY.getSchema(root.set("components", components));
    }
}
