package larkspur.intake.orders;

import java.util.List;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.OrderRow.Letter;
import org.jspecify.annotations.Nullable;

/**
 * What is parked of an order, and what somebody has decided about it.
 *
 * @param parkedClean its own step parked it, and had no call that may have taken effect
 * @param wish a decision that waits for a provider's note
 * @param dismissed an operator has given up what was still owed on it
 */
public record Trouble(
        List<Letter> letters, boolean parkedClean, @Nullable Wish wish, boolean dismissed) {
    static final Trouble NONE = new Trouble(List.of(), false, null, false);

    public boolean hasParkedWork() {
        return letters.stream().anyMatch(letter -> !letter.getWarns());
    }

    public Trouble withLetters(List<Letter> filed) {
        return new Trouble(filed, parkedClean, wish, dismissed);
    }

    public Trouble withParkedClean(boolean clean) {
        return clean == parkedClean ? this : new Trouble(letters, clean, wish, dismissed);
    }

    public Trouble withWish(Wish made) {
        return new Trouble(letters, parkedClean, made, dismissed);
    }

    public Trouble withoutWish() {
        return wish == null ? this : new Trouble(letters, parkedClean, null, dismissed);
    }

    public Trouble withDismissed(boolean givenUp) {
        return givenUp == dismissed ? this : new Trouble(letters, parkedClean, wish, givenUp);
    }

    /**
     * Names a letter.
     *
     * @param forward whether it is the step's forward work that is parked, so that replaying it sets the order moving
     */
    public static Letter letter(Step step, Reason reason, boolean forward) {
        return Letter.newBuilder()
                .setStep(step)
                .setReason(reason)
                .setForward(forward)
                .build();
    }
}
