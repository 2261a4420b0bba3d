package larkspur.adapter;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Lets a backend see what its database has had to do with, such as which of a provider's accounts, and give it back what it has lost. */
public record Plans(Database database) {
    /** The sum that a call has named. */
    public record Amount(long minorUnits, String currency) {}

    /** A call as its provider shows it. The origin is a text from {@link #originOf}. */
    public record Found(
            String origin,
            String order,
            String customer,
            String key,
            Operation operation,
            @Nullable Long amount,
            @Nullable String currency,
            @Nullable String clientKeyDigest) {}

    /** The call's caller and position, as one text for the provider to keep. */
    public Optional<String> originOf(Call call) {
        return new CallTable(database).originOf(call);
    }

    /** Adds those of the calls that the database lacks to their callers' lists. */
    public static void listLost(Database.Transaction tx, List<Found> calls) {
        CallTable.listLost(tx, calls);
    }

    /** Has every later recovery look the order up, since its provider has a refund that the database lacks. */
    public static void listLostRefund(Database.Transaction tx, String order) {
        ReturnedRefunds.add(tx, order, null, ReturnedRefunds.LOST);
    }

    /** Whether a refund of the order is known to have come back, or to be lost. */
    public boolean hasListedRefund(String order) {
        return ReturnedRefunds.names(database, order);
    }

    /** The order's calls that have a verdict or are in doubt. */
    public List<Attempt> attemptsOf(String order) {
        return new KeyTable(database).attemptsOf(order);
    }

    /** That of the order's latest such call, whatever has become of the call. */
    public Optional<Amount> lastAmount(String order, Operation operation) {
        return new CallTable(database).lastAmount(order, operation);
    }

    /** Whether the key of any of the order's calls contains this text. */
    public boolean hasKeyWith(String order, String text) {
        return new CallTable(database).hasKeyWith(order, text);
    }

    /** Among the order's calls whose keys contain this text. */
    public Optional<String> firstMemo(String order, String text) {
        return new CallTable(database).firstMemo(order, text);
    }

    /** Stores an undo of this decided call, whose effect the provider shows to have ended. The last guard then no longer counts it. */
    public void putBackUndo(Attempt ended, Verdict verdict) {
        new KeyTable(database).putBackUndo(ended, verdict);
    }

    /** The newest come first. */
    public List<Plan> latest(Operation operation, int most) {
        return new KeyTable(database).latestPlans(operation, most);
    }

    /**
     * Stores a call that has executed at the provider, and whose plan no key has. If its key has another plan and no verdict, the provider
     * turned that one away before the key was sent again, so it is replaced. A call that has no verdict yet is only listed as unanswered.
     */
    public void putBack(Attempt lost, String order, String customer, @Nullable String clientKeyDigest) {
        if (lost.verdict().isPresent()) {
            new KeyTable(database).putBack(lost, order, customer, clientKeyDigest, true);
        } else {
            new CallTable(database).putBack(lost, order, customer);
        }
    }
}
