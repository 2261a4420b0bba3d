package larkspur.saga.gate;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one node may call one provider. It sends only probes for an operation that is down, opens gradually, and
 * finds the provider's capacity without being told. The node's shards and services share it, and use it on the loop.
 */
public interface Gate {
    /** Who is asking. Callers ask in this order, so it is also the order of priority. */
    enum Lane {
        /** First attempts of undos and captures. */
        URGENT,
        /** Calls that have failed before. They get a bounded share, so that they neither crowd out nor starve. */
        RETRY,
        /** First attempts of forward steps. */
        FIRST
    }

    /** How a call went. */
    enum Result {
        /** The provider gave a verdict, whether yes or no. */
        ANSWERED,
        /** It said that it is over its capacity (429). */
        THROTTLED,
        /** It refused, erred, was unreadable or did not answer in time. */
        FAILED,
        /** The permit was not used. */
        UNUSED
    }

    /** What an operation's calls pass through. */
    Circuit circuit(String operation);

    /** For operators. */
    Status status();

    /** The health of one operation. All of a provider's circuits share its capacity. */
    interface Circuit {
        /**
         * A permit for one call, or null if the caller must wait and ask again: after any permit is finished, and every few
         * milliseconds while it has calls waiting.
         */
        @Nullable
        Permit tryAcquire(Lane lane);

        /** True while the operation fails for everyone, as opposed to some orders. Retry budgets run while it is. */
        boolean isDown();

        /** For how long first attempts have been held back for want of answers, or zero. After a few seconds it is down. */
        Duration heldFor();

        /** Orders are about to be given up, so the operation is probed once a second although it would have to wait for its turn. */
        void hastenProbe();

        /**
         * How long ago the latest failed call was sent, if retries are failing without exception. A retry at that moment would very
         * likely have failed too.
         */
        Optional<Duration> lastFoundHopeless();
    }

    /** Leave for one call, which is sent within a commit's time, after a look-up if an earlier one is in doubt. */
    interface Permit {
        /** The first request is leaving. Until now the wait was for this node's own commit, which says nothing of the provider. */
        void sent();

        /** Counts one more request toward the provider's capacity: the look-up. */
        void countLookup();

        /** Called exactly once. */
        void finish(Result result);
    }

    /**
     * A gate's state.
     *
     * @param callsPerSecond the rate that the gate allows now; infinite until the provider has pushed back
     * @param recentCalls those that ended in the last 90 s, of which {@code recentFailures} failed
     */
    record Status(
            List<String> downOperations, double callsPerSecond, int inFlight, long recentCalls, long recentFailures) {}
}
