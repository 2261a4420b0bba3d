package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.util.Set;
import larkspur.events.OrderRef;
import larkspur.replication.Store;
import larkspur.saga.transactions.TableByte;

/**
 * A leader's store, which may outlive most of its group. An order that it then writes can't commit before the cold start, so it is
 * as old as those from before the restart, however late it was sent.
 */
final class SurvivingStore extends SameStore {
    private static final int ORDERS = TableByte.of(Plan.SERVICES.indexOf("intake"), 'o');

    private final Set<String> uncommitted;
    private boolean hasOutlivedPeers;

    /** @param uncommitted where it keeps the ids of those orders */
    SurvivingStore(Store store, Set<String> uncommitted) {
        super(store);
        this.uncommitted = uncommitted;
    }

    /** A voter starts, and most of them are not ready. */
    void noteRestart() {
        hasOutlivedPeers = true;
    }

    @Override
    public void insert(ByteString key, ByteString value) {
        super.insert(key, value);
        if (hasOutlivedPeers && key.byteAt(0) == (byte) ORDERS) {
            String order = new OrderRef(key.substring(1)).id();
            uncommitted.add(order);
            whenCommitted(() -> {
                uncommitted.remove(order);
                hasOutlivedPeers = false;
            });
        }
    }
}
