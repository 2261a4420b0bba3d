package larkspur.engine.fence;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.spi.Fence;
import larkspur.spi.Position;
import larkspur.spi.RecoveryRules.Reversal;
import larkspur.spi.v1.Verdict;

/**
 * What one region of one provider has heard from its callers. Each method makes one request, never repeats it, and calls back once,
 * later, on the loop.
 */
public interface Witness {
    /** The ability of an adapter that serves {@link #erasures}. */
    String ERASURES = "erasures";

    /** Asks the region's adapter who it is, and what it can do. */
    void describe(Consumer<DescribeAnswer> callback);

    /** Installs a fence, if the current one may be replaced and the provider has heard nothing above the request's limit. */
    void install(Installation request, Consumer<InstallAnswer> callback);

    /** Installs the {@link VersionMark} of a family of callers. A repeat changes nothing. */
    void install(VersionMark mark, Consumer<InstallAnswer> callback);

    /** Renews each caller's lease with its position, if that is under the caller's fence. There may be no callers. */
    void renew(Map<String, Position> positions, Consumer<RenewAnswer> callback);

    /**
     * Lists a page of the caller's calls.
     *
     * @param after empty to list them from the first
     * @param cursor that of the page before, or "" for the first page
     */
    void calls(String caller, Optional<Position> after, String cursor, Consumer<CallsAnswer> callback);

    /** Lists only those of the {@link #calls} that note an erasure. An adapter keeps them when it deletes the others. */
    void erasures(String caller, Optional<Position> after, String cursor, Consumer<CallsAnswer> callback);

    /** Gives the fence of each caller whose name begins with the prefix. */
    void fences(String prefix, Consumer<FencesAnswer> callback);

    /** Lists a page of the effects that the provider has taken back after its verdict, from the first if the cursor is "". */
    void reversals(String cursor, Consumer<ReversalsAnswer> callback);

    /**
     * A request for a fence.
     *
     * @param replaces the fences that may be the current one
     * @param replacesNone whether the caller may also have no fence yet
     * @param upTo the highest position that the provider may have stored. Empty if it may have stored none
     */
    record Installation(
            String caller, Fence fence, List<Fence> replaces, boolean replacesNone, Optional<Position> upTo) {
        /** Whether a provider that has stored this fence and this highest position grants the request. */
        boolean isTaken(Optional<Fence> current, Optional<Position> highest) {
            boolean knowsAll = highest.isEmpty()
                    || upTo.filter(limit -> highest.get().compareTo(limit) <= 0).isPresent();
            return current.equals(Optional.of(fence))
                    || (current.map(replaces::contains).orElse(replacesNone) && knowsAll);
        }
    }

    sealed interface DescribeAnswer {}

    /**
     * What an adapter declares.
     *
     * @param id names the adapter's records, at whatever address they are served
     * @param abilities may have names that this release does not know
     */
    record Declaration(String id, Set<String> abilities) implements DescribeAnswer {}

    /** The adapter was written for release 0.5.0 or earlier, so it has no id and declares no ability. */
    record Undeclared() implements DescribeAnswer {}

    sealed interface InstallAnswer {}

    sealed interface RenewAnswer {}

    /**
     * The region has handled the renewals.
     *
     * @param renewal the number of the region's latest renewal. It never falls, and each later renewal gets a higher one
     * @param before by caller
     */
    record Renewed(long renewal, Map<String, LeaseState> before) implements RenewAnswer {}

    /**
     * What a region had stored of a caller before a renewal.
     *
     * @param highest of its calls and its lease
     * @param previous of its lease alone
     */
    record LeaseState(Optional<Fence> fence, Optional<Position> highest, Optional<Position> previous) {}

    /** The adapter was written for release 0.5.0. */
    record KeepsNoLeases() implements RenewAnswer {}

    sealed interface CallsAnswer {}

    sealed interface FencesAnswer {}

    sealed interface ReversalsAnswer {}

    /** The list has ended if there are none. */
    record Reversals(List<Reversal> reversals, String cursor) implements ReversalsAnswer {
        public static final Reversals NONE = new Reversals(List.of(), "");
    }

    record Installed() implements InstallAnswer {}

    /** The provider has changed nothing. This is what it holds for the caller. */
    record Refused(Optional<Fence> current, Optional<Position> highest) implements InstallAnswer {}

    /** The cursor is "" on the last page. */
    record Page(List<HeardCall> calls, String nextCursor) implements CallsAnswer {}

    /** The provider has deleted some of the calls that were asked for. */
    record Forgotten() implements CallsAnswer {}

    /**
     * The fences that an adapter holds.
     *
     * @param unfenced the callers that have calls but no fence, since the provider has lost that
     * @param adapter the adapter's lasting id, or "" if it declares none
     * @param markedVersion that of the highest {@link VersionMark} among them, or 0
     */
    record Fences(List<CallerFence> fences, List<String> unfenced, String adapter, int markedVersion)
            implements FencesAnswer {
        public Fences(List<CallerFence> fences) {
            this(fences, List.of(), "", 0);
        }
    }

    /** There was no answer, or none that can be used. A fence may have been installed all the same. */
    record Failed(String error)
            implements RenewAnswer, DescribeAnswer, InstallAnswer, CallsAnswer, FencesAnswer, ReversalsAnswer {}

    /**
     * What a region has stored of a caller that has a fence.
     *
     * @param highest of its calls and its lease
     * @param renewal the number of its lease's latest renewal, or 0
     */
    record CallerFence(String caller, Fence fence, Optional<Position> highest, long renewal) {}

    /** A call, or the closing of its key. Text that the request lacked is "", and an amount is 0. */
    record HeardCall(
            Position position,
            String order,
            String customer,
            String key,
            String operation,
            long amount,
            String currency,
            String clientKeyDigest,
            String reason,
            ByteString memo,
            Optional<Verdict> verdict) {}
}
