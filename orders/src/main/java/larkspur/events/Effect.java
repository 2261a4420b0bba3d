package larkspur.events;

import larkspur.events.Operation.Result;
import larkspur.events.v1.Step;
import larkspur.spi.v1.Verdict;

/** What a step does to the world, in the providers' words. */
public enum Effect {
    HOLD(Operation.AUTHORIZE, Result.AUTHORIZED, Operation.VOID, Result.VOIDED),
    RESERVATION(Operation.RESERVE, Result.RESERVED, Operation.RELEASE, Result.RELEASED),
    BOOKING(Operation.BOOK, Result.BOOKED, Operation.UNBOOK, Result.UNBOOKED);

    public final Operation operation;
    private final Result made;
    public final Operation undo;
    public final Result undone;

    Effect(Operation operation, Result made, Operation undo, Result undone) {
        this.operation = operation;
        this.made = made;
        this.undo = undo;
        this.undone = undone;
    }

    public boolean isMadeIn(Verdict verdict) {
        return made.isIn(verdict) || (this == RESERVATION && Result.PARTLY_RESERVED.isIn(verdict));
    }

    public static Effect of(Step step) {
        return values()[step.getNumber()];
    }
}
