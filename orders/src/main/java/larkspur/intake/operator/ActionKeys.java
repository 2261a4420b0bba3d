package larkspur.intake.operator;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Verb;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * The idempotency keys of a shard's latest requests to replay, cancel or dismiss one order. They are kept apart from the
 * {@link ActionLog}, since a replay that changed nothing is not listed, and yet its repeat must change nothing either.
 */
final class ActionKeys {
    private static final ByteString BY_REQUEST = ActionLog.UNLISTED.concat(Bytes.ofByte(0));
    private static final ByteString NEWEST_FIRST = ActionLog.UNLISTED.concat(Bytes.ofByte(1));

    private ActionKeys() {}

    /** @param key 0 if the request has none */
    static Action request(Verb verb, OrderName order, long key) {
        return Action.newBuilder().setVerb(verb).setOrder(order).setKey(key).build();
    }

    static boolean has(Transaction tx, Action request) {
        return request.getKey() != 0 && Tables.ACTIONS.get(tx, rowOf(request)) != null;
    }

    static void add(Transaction tx, Action request) {
        if (request.getKey() == 0) {
            return;
        }
        List<Action> newest = new ArrayList<>();
        Tables.ACTIONS.scan(tx, NEWEST_FIRST, NEWEST_FIRST, (_, row) -> !newest.add(row));
        long number = newest.isEmpty() ? 1 : newest.getFirst().getSequence() + 1;
        Tables.ACTIONS.insert(
                tx, rowOf(number), request.toBuilder().setSequence(number).build());
        Tables.ACTIONS.insert(
                tx, rowOf(request), Action.newBuilder().setSequence(number).build());
        if (number > ActionLog.KEPT) {
            ByteString oldest = rowOf(number - ActionLog.KEPT);
            Tables.ACTIONS.delete(tx, rowOf(Tables.ACTIONS.getOrEmpty(tx, oldest)));
            Tables.ACTIONS.delete(tx, oldest);
        }
    }

    private static ByteString rowOf(Action request) {
        OrderName order = request.getOrder();
        return Bytes.of(BY_REQUEST, request.getKey(), request.getVerbValue())
                .concat(ByteString.copyFromUtf8(order.getCustomer() + "/" + order.getId()));
    }

    private static ByteString rowOf(long number) {
        return NEWEST_FIRST.concat(ActionLog.newestFirst(number));
    }
}
