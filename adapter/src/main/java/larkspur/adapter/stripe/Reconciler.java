package larkspur.adapter.stripe;

import com.stripe.model.PaymentIntent;
import com.stripe.model.Refund;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import larkspur.adapter.Attempt;
import larkspur.adapter.Call;
import larkspur.adapter.Operation;
import larkspur.adapter.Plan;
import larkspur.adapter.Plans;
import larkspur.adapter.ProviderFailure;
import larkspur.adapter.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Brings an order's rows in line with Stripe. A restored database may lack any hold, void, capture or refund, and nothing shows that it
 * does. So whatever would deny or block a call because of the rows asks here first.
 */
record Reconciler(Intents intents, IntentCopy copy, RefundList refunds, Plans plans) {
    private static final Pattern REFUND_ID = Pattern.compile("ref_[0-9a-f]{32}");

    private record Lost(IntentCopy.Row row, Attempt call, long createdAt) {}

    /** Covers the other orders under the call's client key too, since the last guard counts those. Returns the order's own lost holds. */
    List<Attempt> reconcile(Call call) throws ProviderFailure {
        String customer = call.text("customer");
        String digest = call.optionalText("client_key_digest").orElse(null);
        List<Attempt> lost = putBackHolds(call.order(), customer, digest);
        for (IntentCopy.Row row : copy.unvoided(call.order(), customer, digest)) {
            putBackOutcome(row, customer);
        }
        return lost;
    }

    /** Stores the holds and declines that no key has, and returns the order's own. */
    List<Attempt> putBackHolds(String order, String customer, @Nullable String clientKeyDigest) throws ProviderFailure {
        copy.catchUp();
        List<Lost> lost = new ArrayList<>();
        for (IntentCopy.Row row : copy.withoutKeys(order, customer, clientKeyDigest)) {
            if (copy.takeAsLost(row)) {
                settle(row).ifPresent(lost::add);
            }
        }
        // The nodes go by the latest authorization, and one that stands has followed any decline.
        lost.sort(Comparator.comparing((Lost each) -> each.call.ended("authorized"))
                .thenComparingLong(Lost::createdAt));
        lost.forEach(each -> plans.putBack(each.call, each.row.order(), customer, each.row.clientKeyDigest()));
        return lost.stream()
                .filter(each -> each.row.order().equals(order))
                .map(Lost::call)
                .toList();
    }

    /** An intent that holds nothing yet is cancelled, since its confirmation may still be on its way, or come from its shopper. */
    private Optional<Lost> settle(IntentCopy.Row row) throws ProviderFailure {
        Plan plan = planOf(row);
        PaymentIntent found = intents.read(plan);
        PaymentIntent intent =
                Holds.stands(found) || Status.of(found) == Status.CANCELED ? found : intents.cancel(plan);
        Optional<Verdict> verdict = Holds.stands(intent)
                ? Optional.of(withAmount(Holds.authorized(intent), intent, intent.getAmount()))
                : AuthorizeAction.verdictOf(found);
        if (verdict.isEmpty()) {
            copy.spend(row.intent());
            return Optional.empty();
        }
        String key = Metadata.get(intent.getMetadata(), Metadata.KEY).orElse(row.intent());
        Attempt call = new Attempt(key, Operation.AUTHORIZE, Optional.of(plan), verdict);
        return Optional.of(new Lost(row, call, AuthorizeAction.createdAt(intent)));
    }

    /** Stores what has become of a hold. A capture by hand is left out, since the nodes would take it as proof that the order was confirmed. */
    private void putBackOutcome(IntentCopy.Row row, String customer) throws ProviderFailure {
        PaymentIntent intent = intents.read(planOf(row));
        List<Attempt> known = plans.attemptsOf(row.order());
        if (Holds.wasCaptured(intent)
                ? known.stream().noneMatch(call -> call.ended("captured"))
                        && Holds.wasTakenBack(intent, Amounts.ofLastCapture(plans, row.order()))
                : Status.of(intent) == Status.CANCELED) {
            known.stream()
                    .filter(hold -> isAbout(hold, Operation.AUTHORIZE, intent))
                    .forEach(hold -> plans.putBackUndo(hold, Verdict.of("voided")));
            return;
        }
        if (Holds.wasCapturedByItsOrder(intent)
                && known.stream()
                        .filter(call -> call.verdict().isEmpty() || call.ended("captured"))
                        .noneMatch(call -> isAbout(call, Operation.CAPTURE, intent))) {
            plans.putBack(captureOf(intent), row.order(), customer, null);
        }
        // A refund that has failed does not count as refunded, and may still be owed.
        if (Holds.refunded(intent) > 0 || (Holds.wasCaptured(intent) && plans.hasListedRefund(row.order()))) {
            for (Refund refund : refunds.all(intent.getId())) {
                lostCalls(row.order(), intent, refund)
                        .forEach(lost -> plans.putBack(lost, row.order(), customer, null));
            }
        }
    }

    private static Attempt captureOf(PaymentIntent intent) {
        long amount = Holds.captured(intent).orElseThrow();
        return new Attempt(
                intent.getId() + "-captured",
                Operation.CAPTURE,
                Optional.of(CaptureAction.planOf(intent.getId(), amount)),
                Optional.of(withAmount(Verdict.of("captured"), intent, amount)));
    }

    /** The nodes read a refund's id and amount from its key. They ask again about one that has no verdict, as about any that a call names. */
    private List<Attempt> lostCalls(String order, PaymentIntent intent, Refund refund) {
        String id = Metadata.get(refund.getMetadata(), Metadata.REFUND).orElse("");
        String name = nameInKeys(refund).orElse(null);
        if (name == null || refund.getAmount() == null || plans.hasKeyWith(order, name)) {
            return List.of();
        }
        String ending = "refund-%s-%d".formatted(name, Amounts.inMinorUnits(refund.getAmount(), intent));
        Optional<Plan> plan = Optional.of(RefundAction.planOfMade(intent.getId(), id, refund.getAmount()));
        Attempt call = new Attempt(order + "-" + ending, Operation.REFUND, plan, RefundAction.outcomeOf(refund));
        return RefundMemos.in(refund.getMetadata())
                .map(memo -> Verdict.of("nothing").with("reason", "refund").with("memo", memo))
                .map(note ->
                        List.of(new Attempt(order + "-void-" + ending, Operation.VOID, plan, Optional.of(note)), call))
                .orElse(List.of(call));
    }

    /** It is empty unless the nodes have asked for that refund. */
    static Optional<String> nameInKeys(Refund refund) {
        return Metadata.get(refund.getMetadata(), Metadata.REFUND)
                .filter(REFUND_ID.asMatchPredicate())
                .map(Reconciler::nameInKeys);
    }

    /** How the keys of a refund's calls spell its id. */
    static String nameInKeys(String refund) {
        return refund.replace("_", "");
    }

    /** The note of an amendment may be lost too, and the amount then tells the nodes the order's total. */
    private static Verdict withAmount(Verdict verdict, PaymentIntent intent, @Nullable Long amount) {
        return amount == null ? verdict : verdict.with("amount", Long.toString(Amounts.inMinorUnits(amount, intent)));
    }

    private static boolean isAbout(Attempt call, Operation operation, PaymentIntent intent) {
        return call.operation() == operation
                && call.plan()
                        .filter(plan -> intent.getId().equals(plan.fields().get(Intents.INTENT)))
                        .isPresent();
    }

    private static Plan planOf(IntentCopy.Row row) {
        return new Plan(Map.of(Intents.INTENT, row.intent()));
    }
}
