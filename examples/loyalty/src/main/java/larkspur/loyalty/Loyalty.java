package larkspur.loyalty;

import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import java.util.Set;
import larkspur.events.OrderEvent.OrderConfirmed;
import larkspur.events.OrderRef;
import larkspur.events.OrderWork;
import larkspur.events.Reactions;
import larkspur.platform.Buckets;
import larkspur.spi.Message;
import larkspur.spi.RequestHandler;
import larkspur.spi.Table;
import larkspur.spi.Transaction;

/** Gives a customer ten points for each confirmed order. Asked for a customer's id, it answers with the points. */
public final class Loyalty implements RequestHandler<StringValue, UInt64Value> {
    private static final int POINTS_AN_ORDER = 10;
    private static final Table<UInt64Value> POINTS = new Table<>('p', UInt64Value.getDefaultInstance());

    private final Reactions reactions = new Reactions();

    public Loyalty() {
        reactions.on(OrderConfirmed.class, (work, _) -> reward(work));
    }

    /** Adding is safe: the inbox mark commits with this row, so no event counts twice. */
    private static void reward(OrderWork work) {
        var key = OrderRef.prefixOf(work.order().customer());
        long points = POINTS.getOrEmpty(work.tx(), key).getValue();
        POINTS.put(work.tx(), key, UInt64Value.of(points + POINTS_AN_ORDER));
    }

    @Override
    public String name() {
        return "loyalty";
    }

    @Override
    public int number() {
        return 4;
    }

    @Override
    public Set<Integer> publishes() {
        return Set.of();
    }

    @Override
    public Set<Integer> reactsTo() {
        return reactions.types();
    }

    @Override
    public void onEvent(Transaction tx, Message event) {
        reactions.handle(tx, event);
    }

    /** Operators replay only what the order's own steps park. Refusing to park has the event tried until a fix is out. */
    @Override
    public void onParked(Transaction tx, Message event, String error) {
        throw new IllegalStateException(error);
    }

    @Override
    public UInt64Value answer(Transaction tx, StringValue customer) {
        return POINTS.getOrEmpty(tx, OrderRef.prefixOf(customer.getValue()));
    }

    @Override
    public int bucketOf(StringValue customer) {
        return Buckets.of(customer.getValue());
    }

    @Override
    public boolean isRepeatable(StringValue customer) {
        return true;
    }

    @Override
    public boolean isSheddable(StringValue customer) {
        return false;
    }

    @Override
    public Parser<StringValue> requests() {
        return StringValue.parser();
    }

    @Override
    public Parser<UInt64Value> replies() {
        return UInt64Value.parser();
    }
}
