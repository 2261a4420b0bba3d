package larkspur.simulation;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.IntConsumer;
import larkspur.platform.Loop;

/** Lets a fault wait for one of the instants at which it does the most harm, and hit the node that was at work. */
final class Cues {
    enum Moment {
        ACCEPTED_AN_ORDER,
        CALLED_A_PROVIDER,
        /** A node has sent a provider a request while a shard was closed. */
        CALLED_IN_A_RECOVERY,
        BEGAN_TO_LEAD,
        HEARD_OF_A_MOVE
    }

    private final Loop outside;
    private final Map<Moment, IntConsumer> waiting = new EnumMap<>(Moment.class);

    Cues(Loop outside) {
        this.outside = outside;
    }

    /** Replaces whatever waited for that moment. */
    void onNext(Moment moment, IntConsumer task) {
        waiting.put(moment, task);
    }

    /** The task runs at this same instant, once the node's current task is over. */
    void happened(Moment moment, int node) {
        IntConsumer task = waiting.remove(moment);
        if (task != null) {
            outside.execute(() -> task.accept(node));
        }
    }
}
