package larkspur.adapter;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A call's final outcome, as the fields of its answer. */
public record Verdict(Map<String, String> fields) implements Action.Prepared {
    public static Verdict of(String result) {
        return new Verdict(Map.of("result", result));
    }

    /** A null value adds nothing. */
    public Verdict with(String name, @Nullable String value) {
        Map<String, String> more = new HashMap<>(fields);
        more.compute(name, (_, _) -> value);
        return new Verdict(Map.copyOf(more));
    }

    /** For a booking whose goods stay at the warehouse until its dispatch. */
    public Verdict awaitingDispatch() {
        return with("awaits", "dispatch");
    }

    public String result() {
        return requireNonNull(fields.get("result"));
    }
}
