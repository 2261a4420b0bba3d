package larkspur.verify.evidence;

import java.util.ArrayList;
import java.util.List;
import larkspur.simulators.v1.Call;
import org.jspecify.annotations.Nullable;

/** A hold, a reservation or a booking. It is live from its execution until it is undone, or expires uncaptured. */
public record Effect(Step step, Call made, @Nullable Call undo, boolean captured) {
    /** The calls are one order's, and each provider's are in the order of execution. */
    static List<Effect> in(List<Call> calls) {
        List<Effect> effects = new ArrayList<>(3);
        for (Step step : Step.values()) {
            for (Call call : calls) {
                if (call.getExecuted() && call.getOperation().equals(step.operation)) {
                    effects.add(new Effect(
                            step, call, sequel(call, step.undo, calls), sequel(call, "capture", calls) != null));
                }
            }
        }
        return effects;
    }

    public long fromMicros() {
        return made.getExecutedMicros();
    }

    public long untilMicros() {
        if (undo != null) {
            return undo.getExecutedMicros();
        }
        return captured || made.getExpiresMicros() == 0 ? Long.MAX_VALUE : made.getExpiresMicros();
    }

    private static @Nullable Call sequel(Call made, String operation, List<Call> calls) {
        for (Call call : calls) {
            if (call.getExecuted()
                    && call.getOperation().equals(operation)
                    && call.getOf().equals(made.getKey())
                    && call.getSeq() > made.getSeq()) {
                return call;
            }
        }
        return null;
    }
}
