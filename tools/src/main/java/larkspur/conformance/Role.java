package larkspur.conformance;

import java.util.List;
import java.util.Locale;

/** Which provider an adapter stands for. */
enum Role {
    PAYMENT,
    WAREHOUSE;

    List<Operation> operations() {
        return this == PAYMENT
                ? List.of(Operation.AUTHORIZE, Operation.CAPTURE, Operation.VOID, Operation.REFUND)
                : List.of(
                        Operation.CHECK,
                        Operation.RESERVE,
                        Operation.RELEASE,
                        Operation.BOOK,
                        Operation.UNBOOK,
                        Operation.DISPATCH);
    }

    /** Those that a cluster at the newest version requires. */
    List<String> abilities() {
        return this == PAYMENT
                ? List.of("erasures", "last_guard", "lease", "memo")
                : List.of("dispatch", "erasures", "last_guard", "lease", "memo");
    }

    /** The operations that have an undo. */
    List<Operation> undoable() {
        return this == PAYMENT ? List.of(Operation.AUTHORIZE) : List.of(Operation.RESERVE, Operation.BOOK);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
