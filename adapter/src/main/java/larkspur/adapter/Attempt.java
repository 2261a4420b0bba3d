package larkspur.adapter;

import java.util.Optional;

/**
 * An earlier call of an order.
 *
 * @param plan empty if it was decided without one
 * @param verdict empty while it is in doubt
 */
public record Attempt(String key, Operation operation, Optional<Plan> plan, Optional<Verdict> verdict) {
    public boolean ended(String result) {
        return verdict.filter(known -> known.result().equals(result)).isPresent();
    }
}
