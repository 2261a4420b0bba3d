package larkspur.spi;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import larkspur.spi.v1.OutageClock;
import larkspur.spi.v1.Verdict;

/**
 * A service that calls a provider. Each {@link Transaction#call} executes at most once, and ends in exactly one of {@link
 * #onVerdict}, {@link #onInvalid}, {@link #onUnusable}, {@link #onAbandoned} and {@link #onExpired}.
 */
public interface Caller extends Service {
    /**
     * How long work waits for a usable look-up before it is parked. A provider can roll a bad release back in that time, which saves an
     * operator from replaying every call in doubt.
     */
    Duration LOOK_UP_PATIENCE = Duration.ofMinutes(5);

    /** The one operation that has a retry budget. */
    Call.Operation forwardOperation();

    /** The operations that go first, and are tried until the provider answers. */
    List<? extends Call.Operation> followUpOperations();

    Call.Format callFormat();

    /**
     * The call's key is the one that the verdict belongs to.
     *
     * @throws UnreadableException if the operation can't have this verdict
     */
    void onVerdict(Transaction tx, Subject subject, Call call, Verdict verdict);

    /** The provider will never take this request. It had no effect. */
    void onInvalid(Transaction tx, Subject subject, Call call, String error);

    /** The provider's last word on the call's key is a verdict that the operation can't have, or can't be had. The call stays in doubt. */
    void onUnusable(Transaction tx, Subject subject, Call call, String error);

    /**
     * The provider has blocked the call, since an effect stands that it would repeat. The call then backs off, and is tried again.
     *
     * @param of the provider's name for the subject that has this effect, which may be this one
     * @param ofThisTimeline whether this shard or an ancestor asked for that effect, and has not been recovered since
     */
    default void onDuplicate(Transaction tx, Subject subject, Call call, String of, boolean ofThisTimeline) {}

    /** Whether this follow-up has the retry budget of a forward call, and so may end in {@link #onAbandoned}. */
    default boolean hasBudget(Call followUp, int clusterVersion) {
        return false;
    }

    /** Whether the call backs off and is tried again, instead of ending in {@link #onInvalid} or {@link #onUnusable}. */
    default boolean insistsOn(Call call) {
        return false;
    }

    /** A call that the service insists on was turned down again, and has been failing for so long. */
    default void onInsisting(Transaction tx, Subject subject, Call call, String error, Duration failingFor) {}

    /**
     * Whether a subject in this {@linkplain #layout state} no longer wants its forward call. The call is then not sent again, and ends in
     * {@link #onExpired}. A key that is in doubt is closed first, and may still yield its verdict.
     */
    default boolean hasWithdrawn(Object state) {
        return false;
    }

    /** Whether a withdrawn call may end in doubt after all, since the service undoes whatever its key has made. */
    default boolean withdrawsInDoubt() {
        return false;
    }

    /** Whether a withdrawn call must not end yet. It is not sent, but goes on waiting, and spends its budget once it has begun to. */
    default boolean holdsBack(Object state) {
        return false;
    }

    /** Whether a forward call that is withdrawn while it waits must end before its turn. That costs a row for each call that waits. */
    default boolean withdrawsAtOnce() {
        return false;
    }

    /** The call's deadline has passed, or it has been withdrawn. It may be in doubt. */
    void onExpired(Transaction tx, Subject subject, Call call);

    /**
     * A call has spent its budget. It may be in doubt, and may be given to {@link Transaction#call} again as it is.
     *
     * @param elsewhere whether it was the other provider that failed, without whose word the call could not leave
     */
    void onAbandoned(Transaction tx, Subject subject, Call call, String error, boolean elsewhere);

    /** A forward call has failed and will be tried again. Calls that only wait for a provider that is down are not reported. */
    void onDelayed(
            Transaction tx, Subject subject, Call call, Duration failingFor, Duration nextAttemptIn, boolean elsewhere);

    /**
     * A follow-up has failed and will be tried again. A forward call that waits for it spends this retry budget meanwhile.
     *
     * @return how soon such a call needs it tried again
     */
    default Optional<Duration> onFollowUpFailed(
            Transaction tx, Subject subject, Call call, String error, Duration budget) {
        return Optional.empty();
    }

    /**
     * The provider is still working on a follow-up, which is asked about until it has a verdict, however long that takes.
     *
     * @return the longest that the next question may be put off
     */
    default Duration onFollowUpPending(Transaction tx, Subject subject, Call call) {
        return Duration.ofMillis(Backoff.LONGEST_WAIT_MILLIS);
    }

    /**
     * Called several times a second, since a follow-up that waits for a provider that is down is not tried, and so doesn't fail.
     *
     * @param failsRetries whether the operation's retries fail without exception. They then get few turns too, even if it is not down
     * @return true to be called again sooner
     */
    default boolean watchFollowUps(
            Transactions store,
            Predicate<Call.Operation> isDown,
            Predicate<Call.Operation> failsRetries,
            Duration budget) {
        return false;
    }

    /** The forward operation went down, is still down, or came back. It is also called each second while calls wait to be tried again. */
    void onOutage(Transaction tx, OutageClock clock);
}
