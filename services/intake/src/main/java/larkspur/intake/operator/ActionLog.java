package larkspur.intake.operator;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Actions;
import larkspur.rules.Bytes;
import larkspur.rules.Transaction;

/** The latest things that operators did in a shard, each committed with its effect. */
public final class ActionLog {
    private static final long KEPT = 100_000;

    private ActionLog() {}

    static void record(Transaction tx, Action.Builder action) {
        long number = Tables.ACTION_COUNT.get(tx).getValue() + 1;
        Tables.ACTION_COUNT.set(tx, UInt64Value.of(number));
        Tables.ACTIONS.insert(
                tx, newestFirst(number), action.setAt(tx.wallMillis()).build());
        if (number > KEPT) {
            Tables.ACTIONS.delete(tx, newestFirst(number - KEPT));
        }
    }

    public static Actions.Builder latest(Transaction tx, int limit) {
        Actions.Builder actions = Actions.newBuilder();
        Tables.ACTIONS.scan(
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
