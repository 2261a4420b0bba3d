package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import larkspur.spi.v1.OutageClock;
import larkspur.spi.v1.Verdict;

/**
 * The rules of the one service that decides what becomes of each subject in a recovery. They keep the subjects that have been taken
 * and not yet decided, and count them and their findings in the {@link RecoveryRow}. A recovery may start over, so each method may be
 * called again for the same subject.
 */
public interface RecoveryRules extends Recoverable {
    /** A call that a provider has heard and the shard did not know. Text that it lacked is "". */
    record ListedCall(
            String reference,
            String customer,
            String operation,
            long amount,
            String currency,
            String clientKeyDigest,
            ByteString memo) {}

    /** An effect that a provider has taken back after its verdict. No call shows that. */
    record Reversal(String reference, String customer, String effect) {}

    /**
     * Where a search goes on.
     *
     * @param name that of the subject at this key, or "" if none has been found yet
     */
    record Unfinished(ByteString key, String name) {}

    /** Takes over the rows of a release before fences. It runs before the shard serves any request. */
    void beginUpgrade(Transaction tx);

    /** Takes a subject that had a call or an event outstanding. */
    void take(Transaction tx, ByteString subject);

    /** Takes a listed call's subject.  The providers' lists are interleaved. */
    void take(Transaction tx, ListedCall call);

    /** Takes a reversal's subject. */
    void take(Transaction tx, Reversal reversal);

    /** The providers whose reversals are to be taken. */
    Set<String> reversingProviders(Transaction tx);

    /**
     * Goes through some of the subjects that wait for an operator, and returns where to go on.
     *
     * @param doubted whether to take them. Otherwise the providers' lists have shown that nothing has happened to them
     */
    Optional<ByteString> takeParked(Transaction tx, ByteString from, boolean doubted);

    /** Takes some of the subjects that are not finished, if another service may have forgotten them or no row can name them yet, and returns where to go on. */
    Optional<ByteString> takeUnfinished(Transaction tx, ByteString from);

    /** Does what an absent file has put off when the subject was taken, or throws. The providers are asked only afterwards. */
    default void finishTaking(Transaction tx, ByteString subject) {}

    /** The other services' outage clocks as they were last heard, by service number. */
    Map<Integer, OutageClock> outageClocks(Transaction tx);

    /** No subject so far has a higher stamp. Only these subjects can have calls from before a change of the providers' regions. */
    long lastStamp(Transaction tx);

    /** The same, but also above those of the subjects that the shard has lost, and may yet get back. */
    long presentStamp(Transaction tx);

    /**
     * Goes through some of the subjects, and stops at one up to this stamp that may still make a call.
     *
     * @return empty if there is none from this key on
     */
    Optional<Unfinished> findUnfinished(Transaction tx, ByteString from, long throughStamp);

    /** Some of the undecided subjects, in order, from this key on. */
    List<ByteString> undecided(Transaction tx, ByteString from, int most);

    /** Removes and returns some of the undecided subjects that a request is waiting for. */
    List<ByteString> takeAwaited(Transaction tx, int most);

    /**
     * Decides a subject from all the calls that the providers have of it. A call that was closed without a verdict has no result.
     *
     * @param inDoubt the keys that could not be closed
     * @return false if the subject stays undecided, since it shows that the providers' lists have left calls out
     */
    boolean decide(Transaction tx, Subject subject, List<Verdict> calls, Set<String> inDoubt);

    /**
     * Whether a subject can be decided although these calls may yet execute. Its work then goes on by closing their keys.
     *
     * @param lasting the provider has answered about the last one, so no outage's end will close its key
     */
    boolean mayStayInDoubt(List<Verdict> calls, boolean lasting);
}
