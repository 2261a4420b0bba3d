package larkspur.intake.changes;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import larkspur.events.Decision;
import larkspur.events.OrderEvent.NoteWanted;
import larkspur.events.OrderRef;
import larkspur.events.OrderWork;
import larkspur.events.v1.Note;
import larkspur.intake.archive.ErasureQueue;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.UnnotedErasure;
import larkspur.spi.Transaction;

/**
 * Has the providers take a note of each order's erasure, from which a recovery erases it again. Unlike a {@linkplain Wishes wish} an
 * erasure takes effect at once, so that no outage keeps the data. Only its 202 waits for the notes.
 */
public final class ErasureNotes {
    private static final int AT_A_TIME = 100;

    private ErasureNotes() {}

    static void ask(StoredOrder order) {
        OrderState state = order.state();
        ask(
                order.tx(),
                order.subject().key(),
                UnnotedErasure.newBuilder()
                        .setTotal(state.total)
                        .setCurrency(order.currency())
                        .setFree(state.free));
    }

    private static void ask(Transaction tx, ByteString order, UnnotedErasure.Builder row) {
        Tables.UNNOTED_ERASURES.put(tx, order, row.setTimeline(tx.timeline()).build());
        Note note = Note.newBuilder()
                .setTotal(row.getTotal())
                .setCurrency(row.getCurrency())
                .setFree(row.getFree())
                .build();
        new OrderWork(tx, tx.subject(order), 0).publish(new NoteWanted(Decision.ERASED, note));
    }

    static void noted(Transaction tx, OrderRef order) {
        if (Tables.UNNOTED_ERASURES.get(tx, order.key()) != null) {
            Tables.UNNOTED_ERASURES.delete(tx, order.key());
        }
    }

    /** The customer's first order from this key on that awaits its note. It asks again for notes that a recovery has dropped. */
    public static Optional<ByteString> firstAwaited(Transaction tx, String customer, ByteString from) {
        Map<ByteString, UnnotedErasure> awaited = new LinkedHashMap<>();
        Tables.UNNOTED_ERASURES.scan(tx, OrderRef.prefixOf(customer), from, (order, row) -> {
            awaited.put(order, row);
            return awaited.size() < AT_A_TIME;
        });
        awaited.forEach((order, row) -> {
            if (row.getTimeline() != tx.timeline()) {
                ask(tx, order, row.toBuilder());
            }
        });
        return awaited.keySet().stream().findFirst();
    }

    /** For an order whose note a recovery has found. */
    public static void recover(StoredOrder order) {
        noted(order.tx(), order.ref());
        if (order.state().isFinal()) {
            PersonalData.remove(order);
            ErasureQueue.add(order.tx(), order.ref());
        }
    }
}
