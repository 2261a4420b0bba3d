package larkspur.intake;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.events.OrderRef;
import larkspur.events.OrderWork;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Event;
import larkspur.events.v1.Step;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderRowOrBuilder;
import larkspur.intake.v1.Status;
import larkspur.rules.Bytes;
import larkspur.rules.Table;
import larkspur.rules.Transaction;

/** An order in a transaction. Every change goes through {@link #change}, which keeps its version, key and counts in step. */
final class StoredOrder {
    static final Table<OrderRow> ORDERS = new Table<>('o', OrderRow.getDefaultInstance());

    private final Transaction tx;
    private final OrderRef ref;
    /** The row drops it on becoming final, but the event that says so still carries it, and so does later news. */
    private String traceparent;

    private OrderRow row;

    private StoredOrder(Transaction tx, OrderRef ref, OrderRow row) {
        this.tx = tx;
        this.ref = ref;
        this.traceparent = row.getOpen().getTraceparent();
        this.row = row;
    }

    static StoredOrder create(
            Transaction tx, OrderRef ref, Basket basket, ByteString keyRow, String traceparent, boolean fed) {
        OrderRow.Builder row = OrderRow.newBuilder()
                .setBasket(basket.toByteString())
                .setVersion(1)
                .setIncarnation(tx.incarnation())
                .setFeedEvents(fed ? 1 : 0)
                .setStampAheadMillis(Stamps.millis(ref.stamp()) - tx.wallMillis())
                .setOpen(OrderRow.Open.newBuilder().setKey(keyRow).setTraceparent(traceparent));
        Attempts.restart(tx, row);
        StoredOrder order = new StoredOrder(tx, ref, row.build());
        ORDERS.insert(tx, ref.key(), order.row);
        if (fed) {
            order.announce(
                    row,
                    Milestones.placed(basket, PackedBasket.total(order.row().getBasket())));
        }
        return order;
    }

    static StoredOrder get(Transaction tx, OrderRef ref) {
        return find(tx, ref).orElseThrow(() -> new IllegalStateException("no order " + ref.id()));
    }

    /** The order that a step's news is about. */
    static StoredOrder get(OrderWork work) {
        StoredOrder order = get(work.tx(), work.order());
        if (order.isFinal()) {
            order.traceparent = work.traceparent();
        }
        return order;
    }

    static Optional<StoredOrder> find(Transaction tx, OrderName name) {
        return OrderRef.parse(name.getCustomer(), name.getId()).flatMap(ref -> find(tx, ref));
    }

    static Optional<StoredOrder> find(Transaction tx, OrderRef ref) {
        return Optional.ofNullable(ORDERS.get(tx, ref.key())).map(row -> new StoredOrder(tx, ref, row));
    }

    /** Those that the page takes, and the one beyond it. */
    static List<StoredOrder> newest(Transaction tx, String customer, ByteString from, PageRoom room) {
        List<StoredOrder> orders = new ArrayList<>();
        ORDERS.scan(tx, OrderRef.prefixOf(customer), from, (key, row) -> {
            orders.add(new StoredOrder(tx, new OrderRef(key), row));
            return room.takes(row.getBasket());
        });
        return orders;
    }

    static boolean isFinal(Status status) {
        return status == Status.CONFIRMED || status == Status.REJECTED || status == Status.CANCELLED;
    }

    Transaction tx() {
        return tx;
    }

    OrderRef ref() {
        return ref;
    }

    OrderRow row() {
        return row;
    }

    boolean isFinal() {
        return isFinal(row.getStatus());
    }

    /** The time of day as the history counts it. */
    long age() {
        return Math.max(0, tx.wallMillis() - acceptedAt());
    }

    void change(Consumer<OrderRow.Builder> change) {
        OrderRow.Builder next = row.toBuilder();
        Attempts.settle(tx, ref, next);
        change.accept(next);
        if (isFinal(next.getStatus()) && next.hasOpen()) {
            next.setKeyDigest(ClientKeys.digestOf(next.getOpen().getKey()));
            next.setOwedHoldExpiresAt(next.getOpen().getHoldExpiresAt())
                    .clearOpen()
                    .setStep(Step.DONE);
        }
        if (!Overdue.mayLapse(next)) {
            next.clearOwedHoldExpiresAt();
        }
        OrderRow before = row;
        if (Backlogs.isFinished(next)) {
            next.clearIncarnation().clearUnverified();
        } else if (Backlogs.isFinished(before)) {
            next.setIncarnation(tx.incarnation());
        }
        next.setVersion(next.getVersion() + 1);
        if (before.getFeedEvents() > 0) {
            for (FeedEvent.Builder event : Milestones.between(before, next)) {
                announce(next.setFeedEvents(next.getFeedEvents() + 1), event);
            }
        }
        row = next.build();
        Backlogs.recount(tx, before, row);
        ORDERS.put(tx, ref.key(), row);
    }

    private void announce(OrderRowOrBuilder counted, FeedEvent.Builder event) {
        FeedOutbox.add(
                tx,
                event.setOrder(ref.key())
                        .setSequence(counted.getFeedEvents())
                        .setVersion(counted.getVersion())
                        .setAt(tx.wallMillis())
                        .setTraceparent(traceparent)
                        .build());
    }

    void publish(Event.Builder event) {
        work().publish(event);
    }

    OrderWork work() {
        boolean reconcile =
                row.getIncarnation() != tx.incarnation() || row.getOpen().getReconciled();
        return new OrderWork(tx, ref, row.getReplays(), traceparent, reconcile && !isFinal());
    }

    void awaitChange() {
        tx.awaitChange(ORDERS, ref.key());
        Attempts.awaitChange(tx, ref, row);
    }

    /** The order as it must be shown now, which may first change it. */
    Order show() {
        Reconciler.check(this);
        Overdue.note(this);
        return view(ref, row, Attempts.settled(tx, ref, row));
    }

    static Order view(Copy archived) {
        OrderRow row = Bytes.decode(OrderRow.parser(), archived.getRow());
        return view(new OrderRef(archived.getKey()), row, row);
    }

    private static Order view(OrderRef ref, OrderRow row, OrderRowOrBuilder settled) {
        long acceptedAt = acceptedAt(ref, row);
        Order.Builder view = Order.newBuilder()
                .setId(ref.id())
                .setCustomer(ref.customer())
                .setBasket(row.getBasket())
                .setTotal(PackedBasket.total(row.getBasket()))
                .setAcceptedAt(acceptedAt)
                .setStatus(row.getStatus())
                .setStep(row.getStep())
                .setReplays(row.getReplays())
                .setHold(row.getHold())
                .setCharge(row.getCharge())
                .setTrackingNumber(row.getTrackingNumber());
        History.show(row, acceptedAt, view);
        Attempts.show(ref, settled, view);
        Reconciler.show(row, view);
        return view.build();
    }

    long acceptedAt() {
        return acceptedAt(ref, row);
    }

    static long acceptedAt(OrderRef ref, OrderRow row) {
        return Stamps.millis(ref.stamp()) - row.getStampAheadMillis();
    }
}
