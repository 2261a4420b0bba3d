package larkspur.intake;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Actions;
import larkspur.rules.Bytes;
import larkspur.rules.Cell;
import larkspur.rules.Table;
import larkspur.rules.Transaction;

/** The latest things that operators did in a shard, each committed with its effect. */
final class ActionLog {
    private static final Table<Action> ACTIONS = new Table<>('a', Action.getDefaultInstance());
    private static final Cell<UInt64Value> COUNT = new Cell<>('b', UInt64Value.getDefaultInstance());
    private static final long KEPT = 100_000;

    private ActionLog() {}

    static void record(Transaction tx, Action.Builder action) {
        long number = COUNT.get(tx).getValue() + 1;
        COUNT.set(tx, UInt64Value.of(number));
        ACTIONS.insert(tx, newestFirst(number), action.setAt(tx.wallMillis()).build());
        if (number > KEPT) {
            ACTIONS.delete(tx, newestFirst(number - KEPT));
        }
    }

    static Actions.Builder latest(Transaction tx, int limit) {
        Actions.Builder actions = Actions.newBuilder();
        ACTIONS.scan(
                tx,
                ByteString.EMPTY,
                ByteString.EMPTY,
                (_, action) -> actions.addActions(action).getActionsCount() < limit);
        return actions;
    }

    private static ByteString newestFirst(long number) {
        return Bytes.of(Long.MAX_VALUE - number);
    }
}
