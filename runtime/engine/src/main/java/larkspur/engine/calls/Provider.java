package larkspur.engine.calls;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.engine.fence.Origin;
import larkspur.engine.fence.Region;
import larkspur.engine.gate.Gate;
import larkspur.spi.Call;
import larkspur.spi.Fence;
import larkspur.spi.Subject;
import larkspur.spi.v1.Verdict;

/** An outside system. Each method makes one request, never repeats it, and calls back once, later, on the loop. */
public interface Provider {
    /** Makes the call under its key. */
    void send(Subject subject, Call call, Origin origin, Consumer<Answer> callback);

    /** Closes the call's key for good: the answer is its verdict, or {@link Blocked} if it had none. */
    void close(Subject subject, Call call, Origin origin, Consumer<Answer> callback);

    /** Asks for all the subject's verdicts, which are {@link Listed}. */
    void lookUp(Subject subject, Consumer<Answer> callback);

    /** The same, but it first closes the key. */
    void closeAndLookUp(Subject subject, String key, Origin origin, Consumer<Answer> callback);

    /** The regions that have the subjects which this object is used for. There is at least one. */
    List<Region> regions();

    /** All the provider's regions. Under an earlier list of them, any may have had those subjects. */
    default List<Region> allRegions() {
        return regions();
    }

    /** The same provider, but with all requests going to this region, whatever their subject. */
    default Provider at(Region region) {
        return this;
    }

    /** A number that is higher for a shard's later subjects. See {@link larkspur.spi.RecoveryRules#lastStamp}. */
    default long stampOf(Subject subject) {
        return 0;
    }

    /** The {@linkplain Region#number number} of the subject's region. */
    default int regionOf(Subject subject) {
        return 0;
    }

    /** Asks, with no effect, whether an operation would be served. */
    void ping(Call.Operation operation, Consumer<Boolean> callback);

    /** The {@linkplain larkspur.engine.gate.Traits traits} of a call. It makes no request. */
    default int[] traitsOf(Subject subject, Call call) {
        return new int[0];
    }

    /** What the answer tells the provider's gate. */
    static Gate.Result resultOf(Answer answer) {
        return switch (answer) {
            case Decided _, Listed _, Invalid _, Pending _ -> Gate.Result.ANSWERED;
            case Blocked _, Duplicate _ -> Gate.Result.LOOKED_UP;
            case Throttled _ -> Gate.Result.THROTTLED;
            case Refused _, InDoubt _, Unusable _ -> Gate.Result.FAILED;
            case Fenced _ -> Gate.Result.UNUSED;
        };
    }

    /** How a request ended. A timeout is not a no. */
    sealed interface Answer {}

    /** The provider's yes or no. */
    record Decided(Verdict verdict) implements Answer {}

    /**
     * A subject's calls.
     *
     * @param verdicts in the order of their execution
     * @param unanswered the calls that the provider has heard and has no verdict for, closed or not. Their results are empty
     */
    record Listed(List<Verdict> verdicts, List<Verdict> unanswered) implements Answer {
        public Listed(List<Verdict> verdicts) {
            this(verdicts, List.of());
        }
    }

    /**
     * Nothing has executed under the key, and nothing will.
     *
     * @param late whether the answer shows that by the provider's clock the call's deadline had passed
     */
    record Blocked(boolean late) implements Answer {
        public Blocked() {
            this(false);
        }
    }

    /**
     * The key has been blocked, since the call would repeat an effect that stands.
     *
     * @param of the provider's name for the subject that has this effect
     * @param origin that of the call which made it. Its texts are empty if the provider has none
     */
    record Duplicate(String of, Origin origin) implements Answer {}

    /**
     * The provider is over its capacity.
     *
     * @param inDoubt whether the request may have executed all the same, as when a proxy answers in the provider's place
     */
    record Throttled(boolean inDoubt) implements Answer {}

    /** The provider is down. The request never left, or the provider itself says that it did nothing. */
    record Refused(String error) implements Answer {}

    /**
     * The provider will never take this request.
     *
     * @param inDoubt as for {@link Throttled}
     */
    record Invalid(String error, boolean inDoubt) implements Answer {}

    /** A look-up was turned down, an answer can't be read, or a call can't be begun. The key stays in doubt, and asking again may never help. */
    record Unusable(String error) implements Answer {}

    /**
     * The provider is well, and is still working on the call or on what the call depends on. That can take days.
     *
     * @param inDoubt false if the provider says that nothing has executed under the call's own key
     */
    record Pending(boolean inDoubt) implements Answer {}

    /** This request may have executed, or may yet. */
    record InDoubt(String error) implements Answer {}

    /**
     * The provider does not hold the sender's fence.
     *
     * @param current the one that it holds
     * @param inDoubt as for {@link Throttled}
     */
    record Fenced(Optional<Fence> current, boolean inDoubt) implements Answer {}
}
