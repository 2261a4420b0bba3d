package larkspur.step;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import larkspur.events.Ledger.Effect;
import larkspur.events.v1.Event;
import larkspur.events.v1.Event.KindCase;
import larkspur.events.v1.ProviderRequest;
import larkspur.events.v1.Step;
import larkspur.rules.UnreadableException;
import larkspur.rules.v1.Verdict;

/** What sets one step of the saga apart: the call it makes, what the answers mean, and what it does when the order ends. */
public interface StepRules {
    Step step();

    Operations operations();

    /** The event that asks for the forward call. */
    KindCase startsOn();

    ProviderRequest request(Event start);

    /** What it does when it hears how the order ends. */
    Map<KindCase, BiConsumer<Errand, Event>> followUps();

    /** Reads the provider's answer. Throws {@link #unknown} on one that this operation can't have, and the call is in doubt. */
    Outcome outcome(String operation, ProviderRequest request, Verdict verdict, long now);

    /** What it announces once nothing of its work is left or can appear. */
    default Optional<Event.Builder> undone() {
        return Optional.empty();
    }

    Set<KindCase> publishes();

    /**
     * Whether the step's effect may be undone and made again while the order is open. A call that is given up in doubt is then
     * undone at once. Otherwise it stays in doubt until a replay adopts it or a cancellation undoes it.
     */
    default boolean isRepeatable() {
        return false;
    }

    /** Leaves the result out, because the message reaches logs and dead letters, and a provider may quote the payment token. */
    static UnreadableException unknown(String operation) {
        return new UnreadableException(operation + " was answered with a result that it doesn't have");
    }

    /** The provider's names. {@code followUps} includes the undo. */
    record Operations(Effect effect, List<String> followUps) {
        public String forward() {
            return effect.operation;
        }

        public String undo() {
            return effect.undo;
        }

        /** The forward one, and then the follow-ups. */
        List<String> all() {
            return Stream.concat(Stream.of(forward()), followUps.stream()).toList();
        }

        /** The place in {@link #all}. */
        int indexOf(String operation) {
            return followUps.indexOf(operation) + 1;
        }
    }

    /** What a verdict means. */
    sealed interface Outcome {}

    /** The call took effect. */
    record Succeeded(Event.Builder event) implements Outcome {}

    /** The forward call took effect, but the hold has expired meanwhile. The order must not go on without a new one. */
    record Unpaid() implements Outcome {}

    /** The forward call was turned down, which ends the order. */
    record Rejected(Event.Builder event) implements Outcome {}

    /** The undo left nothing behind. */
    record Undone() implements Outcome {}

    /** A follow-up can't be done. */
    record Refused() implements Outcome {}
}
