package larkspur.conformance;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One call, which can be sent any number of times and from any position. */
record Call(Operation operation, String key, ObjectNode body) {
    String order() {
        return body.path("order").asString();
    }

    Call with(String field, String value) {
        return new Call(operation, key, body.deepCopy().put(field, value));
    }

    /** Whether an entry of a look-up or a list describes this call. */
    boolean matches(JsonNode entry) {
        return entry.path("key").asString("").equals(key)
                && entry.path("operation").asString("").equals(operation.toString());
    }

    @Override
    public String toString() {
        return operation + " " + key;
    }
}
