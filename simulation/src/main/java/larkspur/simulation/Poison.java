package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import larkspur.events.OrderRef;
import larkspur.replication.Store;
import larkspur.saga.TableByte;
import org.jspecify.annotations.Nullable;

/**
 * A bug in any service's rules, which throw when they load one customer's orders. A node's own drill reaches only payment's
 * events. This reaches verdicts, requests, bulk jobs and the reporting of a parked event too, always or now and then.
 */
final class Poison {
    private static final ByteString CUSTOMER = OrderRef.prefixOf(Fleet.POISONED_CUSTOMER);

    /** Intake's orders, and a step's rows. */
    private static final String TABLES = "os";

    private final Dice dice;
    private final Map<String, Double> shares = new HashMap<>();

    Poison(Dice dice) {
        this.dice = dice;
    }

    /** A share of 0 fixes the bug. */
    void set(String service, double share) {
        shares.put(service, share);
    }

    Store lace(Store store) {
        return new SameStore(store) {
            @Override
            public @Nullable ByteString get(ByteString key) {
                double share = shares.getOrDefault(Plan.SERVICES.get(TableByte.service(key.byteAt(0))), 0.0);
                if (share > 0
                        && TABLES.indexOf(TableByte.table(key.byteAt(0))) >= 0
                        && key.substring(1).startsWith(CUSTOMER)
                        && dice.chance(share)) {
                    throw new IllegalStateException("a drill");
                }
                return super.get(key);
            }
        };
    }
}
