package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import larkspur.engine.transactions.FaultHook;
import larkspur.engine.transactions.TableByte;
import larkspur.events.OrderRef;
import larkspur.replication.Store;
import org.jspecify.annotations.Nullable;

/**
 * A bug in any service's rules, which throw when they load one customer's orders. A node's own drill reaches only payment's
 * events. This reaches verdicts, requests, bulk jobs and the reporting of a parked event too, always or now and then.
 */
final class Poison implements FaultHook {
    private static final ByteString CUSTOMER = OrderRef.prefixOf(Fleet.POISONED_CUSTOMER);

    /** Intake's orders, and a step's rows. */
    private static final String TABLES = "os";

    private final Dice dice;
    private final Map<String, Double> shares = new HashMap<>();
    private final Set<String> failingEvents = new HashSet<>();
    private boolean failedAnEvent;
    private long eventsOfOrdersHandled;

    Poison(Dice dice) {
        this.dice = dice;
    }

    /** A share of 0 fixes the bug. */
    void set(String service, double share) {
        shares.put(service, share);
    }

    @Override
    public void onRead(String service, ByteString subject) {
        double share = shares.getOrDefault(service, 0.0);
        if (share > 0 && subject.startsWith(CUSTOMER) && dice.chance(share)) {
            throw new IllegalStateException("a drill");
        }
    }

    /** A bug in the handling of events alone, which leaves the service able to park them. */
    void failEvents(String service, boolean failing) {
        if (failing) {
            failingEvents.add(service);
        } else {
            failingEvents.remove(service);
        }
    }

    @Override
    public void onEvent(String service, ByteString subject) {
        eventsOfOrdersHandled += subject.isEmpty() ? 0 : 1;
        if (failingEvents.contains(service) && subject.startsWith(CUSTOMER)) {
            failedAnEvent = true;
            throw new IllegalStateException("a drill");
        }
    }

    long eventsOfOrdersHandled() {
        return eventsOfOrdersHandled;
    }

    boolean hasFailedAnEvent() {
        return failedAnEvent;
    }

    /** Reaches the rules that read a row itself, and not the state in it. */
    Store lace(Store store) {
        return new SameStore(store) {
            @Override
            public @Nullable ByteString get(ByteString key) {
                byte first = key.byteAt(0);
                if (first != 0
                        && TableByte.service(first) < Plan.SERVICES.size()
                        && TABLES.indexOf(TableByte.table(first)) >= 0) {
                    onRead(Plan.SERVICES.get(TableByte.service(first)), key.substring(1));
                }
                return super.get(key);
            }
        };
    }
}
