package larkspur.adapter;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What an action needs to execute a call, and to find it at the provider later. It is stored, so it should hold no secret. */
public record Plan(Map<String, String> fields) implements Action.Prepared {
    private static final String EXECUTE_BEFORE = "larkspur_execute_before";

    Plan withDeadline(Instant deadline) {
        return with(EXECUTE_BEFORE, deadline.toString());
    }

    /** As its action made it. */
    Plan withoutDeadline() {
        return without(EXECUTE_BEFORE);
    }

    Plan with(String name, String value) {
        Map<String, String> more = new HashMap<>(fields);
        more.put(name, value);
        return new Plan(Map.copyOf(more));
    }

    Plan without(String name) {
        Map<String, String> own = new HashMap<>(fields);
        return own.remove(name) == null ? this : new Plan(own);
    }

    Optional<Instant> deadline() {
        return Optional.ofNullable(fields.get(EXECUTE_BEFORE)).map(Instant::parse);
    }

    public String get(String name) {
        return requireNonNull(fields.get(name), name);
    }
}
