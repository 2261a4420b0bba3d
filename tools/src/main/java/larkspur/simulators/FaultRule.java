package larkspur.simulators;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A fault, and the calls that it hits. A field that is null narrows nothing. */
record FaultRule(
        Fault fault,
        @Nullable Operation operation,
        @Nullable String match,
        @Nullable Double share,
        @Nullable Double delayMs,
        @Nullable Boolean effect) {
    private static final int MOST_RULES = 1000;

    static List<FaultRule> parseAll(JsonNode request, Provider provider) {
        if (!request.isArray()) {
            throw new BadInput("the body must be a list of rules, such as [{\"fault\": \"refuse\"}], or [] for none");
        }
        if (request.size() > MOST_RULES) {
            throw new BadInput("there can be at most " + MOST_RULES + " rules");
        }
        List<FaultRule> rules = new ArrayList<>();
        for (JsonNode rule : request) {
            rules.add(parse(
                    new Fields(
                            rule,
                            "rule " + (rules.size() + 1),
                            List.of("fault", "operation", "match", "share", "delay_ms", "effect")),
                    provider));
        }
        return List.copyOf(rules);
    }

    private static FaultRule parse(Fields given, Provider provider) {
        FaultRule rule = new FaultRule(
                given.choice("fault", List.of(Fault.values())),
                given.optionalChoice(
                        "operation",
                        Stream.concat(provider.operations().stream(), Operation.OF_FENCES.stream())
                                .toList()),
                given.optionalText("match"),
                given.optionalNumber("share", 0, 1),
                given.optionalNumber("delay_ms", 0, Settings.LONGEST_DELAY_MS),
                given.optionalFlag("effect"));
        if (rule.delayMs != null && rule.fault != Fault.SLOW) {
            throw given.wrong("delay_ms", "left out unless the fault is slow");
        }
        if (rule.effect != null && rule.fault != Fault.SAVED_ERROR) {
            throw given.wrong("effect", "left out unless the fault is saved_error");
        }
        return rule;
    }
}
