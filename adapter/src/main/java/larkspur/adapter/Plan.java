package larkspur.adapter;

import static java.util.Objects.requireNonNull;

import java.util.Map;

/** What an action needs to execute a call, and to find it at the provider later. It is stored, so it should hold no secret. */
public record Plan(Map<String, String> fields) implements Action.Prepared {
    public String get(String name) {
        return requireNonNull(fields.get(name), name);
    }
}
