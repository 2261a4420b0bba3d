package larkspur.intake.orders;

import larkspur.events.OrderRef;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Erasure;
import larkspur.spi.Transaction;

/** Reads the shard's lasting record of erasures. */
public final class ErasedCustomers {
    private ErasedCustomers() {}

    /** Whether an erasure since cluster version 5 has taken this order. */
    public static boolean covers(Transaction tx, OrderRef order) {
        Erasure erasure = Tables.ERASED_CUSTOMERS.get(tx, OrderRef.prefixOf(order.customer()));
        return erasure != null && order.stamp() <= new OrderRef(erasure.getNewestOrder()).stamp();
    }
}
