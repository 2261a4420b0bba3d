package larkspur.step;

import larkspur.events.OrderWork;
import larkspur.events.Reactions;
import larkspur.spi.Call;
import larkspur.spi.v1.Verdict;

/** Calls that a step makes to its provider outside the saga. The step keeps no state of them, so an order may have several under way. */
public interface SideCalls {
    void subscribe(Reactions reactions);

    boolean owns(Call call);

    void onVerdict(OrderWork work, Call call, Verdict verdict);

    /** The call has ended without a verdict that can be used. */
    void onUndecided(OrderWork work, Call call, String error);
}
