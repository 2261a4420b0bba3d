package larkspur.events;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.events.Operation.Result;
import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.UnreadableException;
import larkspur.rules.v1.Verdict;

/**
 * What the providers say they have done for one order. Each provider's verdicts are in the order of their execution.
 *
 * <p>A look-up doesn't say which call an undo was of. It need not: an order never has two holds, reservations or bookings at
 * once, so an undo that found something undid the latest one before it.
 */
public record Ledger(String order, List<Verdict> verdicts) {
    public Ledger {
        if (verdicts.stream().anyMatch(verdict -> verdict.getOperation().isEmpty())) {
            throw new UnreadableException("a look-up's verdict doesn't name its operation");
        }
    }

    /** Only the authorizations under this key and later ones. */
    public Ledger authorizationsSince(CallKey key) {
        return callsSince(Effect.HOLD, key);
    }

    /** Only the calls for this effect under this key and later ones. */
    public Ledger callsSince(Effect effect, CallKey key) {
        return only(verdict -> isOf(verdict, effect.operation) && !isBefore(verdict, effect.operation, key));
    }

    /** Whether the verdict is that of a request which the step knows that it has sent. */
    public boolean isAnswerTo(Call call, Verdict verdict) {
        return call.inDoubt() && verdict.getKey().equals(call.key().text(order, call.operation()));
    }

    public Ledger withoutDeclines() {
        return only(verdict -> !Result.DECLINED.isIn(verdict));
    }

    /** Without the authorizations that were declined under keys before this one. */
    public Ledger withoutDeclinesBefore(CallKey key) {
        return only(verdict -> !(Result.DECLINED.isIn(verdict) && isBefore(verdict, Operation.AUTHORIZE, key)));
    }

    /** Whether a hold was made under this key or a later one, whatever has become of it. */
    public boolean hasHoldSince(CallKey key) {
        return authorizationsSince(key).made(Effect.HOLD).isPresent();
    }

    /** Whether a hold with this expiry was made, and the latest hold has another. */
    public boolean hasReplacedHold(long expiresAt) {
        return latest(verdict -> Effect.HOLD.made.isIn(verdict) && verdict.getExpiresAt() == expiresAt)
                .filter(known -> !made(Effect.HOLD).orElseThrow().equals(known))
                .isPresent();
    }

    /** Whether stock has heard that the booking was turned down. */
    public boolean isReleasedAsUndeliverable() {
        return isRejected(Effect.BOOKING) && latestOf(Effect.RESERVATION.undo).isPresent();
    }

    /** The latest call that made this effect, whatever has become of it. */
    public Optional<Verdict> made(Effect effect) {
        return latest(verdict -> effect.made.isIn(verdict));
    }

    /** The latest call that made this effect, or else the latest that tried. */
    public Optional<Verdict> outcome(Effect effect) {
        return made(effect).or(() -> latestOf(effect.operation));
    }

    /** The undo of the latest call that made this effect. */
    public Optional<Verdict> undone(Effect effect) {
        return latest(verdict -> effect.made.isIn(verdict) || effect.undone.isIn(verdict))
                .filter(verdict -> effect.undone.isIn(verdict));
    }

    /** Whether the provider turned the effect down, and never made it. */
    public boolean isRejected(Effect effect) {
        return made(effect).isEmpty() && outcome(effect).isPresent();
    }

    public Optional<Verdict> latestAuthorization() {
        return latestOf(Operation.AUTHORIZE);
    }

    public Optional<Verdict> capture() {
        return latest(Result.CAPTURED::isIn);
    }

    /** Only a confirmed order's hold is captured, so even a capture that was refused shows that it was confirmed. */
    public boolean wasConfirmed() {
        return latestOf(Operation.CAPTURE).isPresent();
    }

    /** As {@link Holds} counts it. A hold that has been captured never expires. */
    public long holdExpiresAt() {
        if (capture().isPresent()) {
            return 0;
        }
        return undone(Effect.HOLD).isPresent()
                ? Holds.GONE
                : made(Effect.HOLD).map(Verdict::getExpiresAt).orElse(Holds.GONE);
    }

    /** Whether no void has followed the latest hold, which may have expired. */
    public boolean hasUnreversedHold() {
        return latest(verdict -> Effect.HOLD.made.isIn(verdict) || isOf(verdict, Effect.HOLD.undo))
                .filter(Effect.HOLD.made::isIn)
                .isPresent();
    }

    /** Whether a provider turned one of the order's steps down. */
    public boolean isTurnedDown() {
        return Stream.of(Effect.values()).anyMatch(this::isRejected);
    }

    /**
     * Whether intake has had the order undone. Only then does a step unbook, leave a mark, or release the goods of an order that the
     * warehouse has not turned down. An order that has been charged stands whatever was undone before, since an earlier restore may have
     * forgotten its cancellation.
     */
    public boolean isUndoneByIntake() {
        return capture().isEmpty()
                && (latestOf(Effect.BOOKING.undo).isPresent()
                        || has(Mark.CANCELLED)
                        || has(Mark.DECLINED)
                        || (latestOf(Effect.RESERVATION.undo).isPresent() && !isRejected(Effect.BOOKING)));
    }

    /** Whether it was cancelled, or its renewal declined. A decline doesn't end an order that has been confirmed. */
    public boolean isCalledOff() {
        return isUndoneByIntake() || (isRenewalDeclined() && !wasConfirmed());
    }

    /** For one provider's verdicts. A decline is not enough, since the step may have given its key up unheard. */
    public boolean showsAnEnding() {
        return isUndoneByIntake() || isRejected(Effect.RESERVATION) || isRejected(Effect.BOOKING);
    }

    /** For one provider's verdicts. Payment's only trace of a rejection by the warehouse is the void that follows. */
    public boolean hintsAtAnEnding() {
        return isCalledOff() || isTurnedDown() || (made(Effect.HOLD).isPresent() && !hasUnreversedHold());
    }

    /** Which of the two it was. A decline that nobody heard may have come before a cancellation. */
    public boolean isCalledOffByDecline() {
        return !has(Mark.CANCELLED) && (has(Mark.DECLINED) || isRenewalDeclined());
    }

    /** Whether an operator has given its capture up, and so may have collected the money by other means. */
    public boolean isDismissed() {
        return capture().isEmpty() && has(Mark.DISMISSED);
    }

    public boolean has(Mark mark) {
        return verdicts.stream()
                .anyMatch(verdict -> Stream.of(Effect.values())
                        .anyMatch(effect -> mark.isOn(CallKey.parse(verdict.getKey(), order, effect.undo)
                                .tries())));
    }

    /** Whether the order had a hold, and a later authorization was declined. */
    private boolean isRenewalDeclined() {
        return made(Effect.HOLD).isPresent() && !made(Effect.HOLD).equals(latestAuthorization());
    }

    private boolean isBefore(Verdict verdict, Operation operation, CallKey key) {
        return CallKey.byAge(order, operation).compare(verdict.getKey(), key.text(order, operation)) < 0;
    }

    private Ledger only(Predicate<Verdict> test) {
        return new Ledger(order, verdicts.stream().filter(test).toList());
    }

    private static boolean isOf(Verdict verdict, Operation operation) {
        return verdict.getOperation().equals(operation.word());
    }

    private Optional<Verdict> latestOf(Operation operation) {
        return latest(verdict -> isOf(verdict, operation));
    }

    private Optional<Verdict> latest(Predicate<Verdict> test) {
        return verdicts.reversed().stream().filter(test).findFirst();
    }
}
