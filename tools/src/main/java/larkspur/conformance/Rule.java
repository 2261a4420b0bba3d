package larkspur.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What the promises need from an adapter, and the check of each. A check starts with a new caller that has a fence and has sent nothing. */
@SuppressWarnings("ImmutableEnumChecker")
enum Rule {
    HEALTH("Health checks are answered", ServiceChecks::health),
    DECLARATION(
            "The adapter declares a lasting id and the abilities that a cluster requires", ServiceChecks::declaration),
    DATE("Answers tell the time", ServiceChecks::date),
    CREDENTIAL("Requests without the key are refused", ServiceChecks::credential),
    EARLIER_RELEASES(
            "Calls with no position are served only until a cluster's first fence", ServiceChecks::earlierReleases),
    UNDOS("Calls and their undos execute, and a look-up gives their verdicts in order", OperationChecks::undos),
    HOLDS("A hold tells its end, and a decline holds nothing", OperationChecks::holds),
    CAPTURES("A hold is either captured or voided", OperationChecks::captures),
    REFUNDS("Only a charge is refunded, and once for each key", OperationChecks::refunds),
    CHALLENGES("A payment that needs its shopper stands until its void", OperationChecks::challenges),
    EXECUTE_BEFORE("Nothing is reserved or booked after Execute-Before", OperationChecks::executeBefore),
    DISPATCH("Booked goods wait for their dispatch", DispatchChecks::waiting),
    IMMEDIATE_BOOKINGS("A booking from a cluster at version 5 waits for nothing", DispatchChecks::atVersion5),
    NOTES("A note is kept with its reason", OperationChecks::notes),
    REPEATS("A repeated call gets the same verdict", KeyChecks::repeats),
    REFUSALS("not_executed is never said of a key that has executed", KeyChecks::refusals),
    CLOSED_KEYS("A call that arrives after its key was closed is blocked", KeyChecks::closedKeys),
    OVERTAKING_UNDOS("A call that arrives after its undo is blocked", KeyChecks::overtakingUndos),
    UNANSWERED("A look-up lists the calls that have no verdict", KeyChecks::unanswered),
    DUPLICATES("A second effect for one order or client key is blocked", DuplicateChecks::duplicates),
    RELEASED_GOODS("Goods that have been released are not booked", DuplicateChecks::releasedGoods),
    SUCCESSORS("What has been undone can be made again", DuplicateChecks::successors),
    LOST_ANSWERS("A look-up tells the truth about a call whose answer was lost", DoubtChecks::lostAnswers),
    RACING_LOOK_UPS("A call and two look-ups that race agree on its outcome", DoubtChecks::racingLookUps),
    INSTALLING("A fence is installed only if replaces and up_to allow it", FenceChecks::installing),
    OLD_CALLERS("A request without its caller's fence is refused and changes nothing", FenceChecks::oldCallers),
    RACING_CALLS("Of a fence and a call that race, only one passes", FenceChecks::racingCalls),
    RACING_FENCES("Of fences that race, only one is installed", FenceChecks::racingFences),
    LEASE_POSITIONS("A lease keeps its highest position, which no fence may leave out", LeaseChecks::positions),
    LEASE_NUMBERS("Each renewal of a lease gets a higher number", LeaseChecks::numbers),
    LOST_ROWS("An adapter that has lost an answered call drops the fence", FenceChecks::lostRows),
    ROWS("The list of calls has every request that passed the fence", ListChecks::rows),
    MEMOS("A memo comes back in look-ups and in the list of calls", ListChecks::memos),
    ERASURES("The notes of erasures can be listed by themselves", ListChecks::erasures),
    BATCHES("If the adapter declares batches, each call in one is judged and answered by itself", BatchChecks::batches),
    AMENDMENTS(
            "If the adapter declares amendments, it captures or books less than it has set aside",
            AmendmentChecks::amendments),
    PAGES("A long list comes in pages that leave nothing out", ListChecks::pages);

    final String text;
    private final Consumer<Caller> check;

    Rule(String text, Consumer<Caller> check) {
        this.text = text;
        this.check = check;
    }

    boolean appliesTo(Role role, boolean hasKey) {
        return switch (this) {
            case CREDENTIAL -> hasKey;
            case HOLDS, CAPTURES, REFUNDS, CHALLENGES -> role == Role.PAYMENT;
            case EXECUTE_BEFORE, DISPATCH, IMMEDIATE_BOOKINGS, RELEASED_GOODS -> role == Role.WAREHOUSE;
            default -> true;
        };
    }

    /** Runs the check and takes its effects back. Returns what went wrong in either. */
    List<String> violations(AdapterClient adapter, Calls calls) {
        Caller caller = new Caller(adapter, calls);
        List<String> violations = new ArrayList<>();
        try {
            caller.installFirstFence();
            check.accept(caller);
        } catch (Violation violation) {
            violations.add(violation.getMessage());
        }
        violations.addAll(CleanUp.after(caller));
        return violations;
    }
}
