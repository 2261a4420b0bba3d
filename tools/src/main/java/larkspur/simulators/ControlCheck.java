package larkspur.simulators;

import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Tells what a simulator would refuse in a body for its controls, so that a timeline can be checked before it is played. */
public final class ControlCheck {
    private ControlCheck() {}

    public static Optional<String> mistakeInFaults(Provider provider, JsonNode rules) {
        return mistakeOf(() -> FaultRule.parseAll(rules, provider));
    }

    public static Optional<String> mistakeInSettings(JsonNode settings) {
        return mistakeOf(() -> Settings.DEFAULTS.with(settings));
    }

    private static Optional<String> mistakeOf(Runnable parsing) {
        try {
            parsing.run();
            return Optional.empty();
        } catch (BadInput e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}
