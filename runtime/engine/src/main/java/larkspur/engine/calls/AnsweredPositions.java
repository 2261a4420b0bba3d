package larkspur.engine.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import java.util.HashMap;
import java.util.Map;
import larkspur.engine.fence.Origin;
import larkspur.engine.transactions.ServiceStore;
import larkspur.spi.Table;

/**
 * For each region, the highest position of the service's calls that got a verdict. Later requests name it, and an adapter that has no row of it
 * then knows that it has been restored.
 */
final class AnsweredPositions {
    /** By caller. */
    private static final Table<StringValue> STORED =
            new Table<>('C', StringValue.getDefaultInstance()).inSection('a').lenient();

    private static final long STORE_EVERY_MILLIS = 1000;

    private static final class Latest {
        String position = "";
        long storeAtMillis;

        /** The calls of one commit share it, and keep it for as long as they are in flight. */
        Origin origin = new Origin("", "");
    }

    private final ServiceStore store;
    private final Map<String, Latest> byCaller = new HashMap<>();

    AnsweredPositions(ServiceStore store) {
        this.store = store;
    }

    /** A recovery has dealt with whatever the adapter lost before it, so a position of an earlier timeline is left out. */
    Origin addTo(Origin origin) {
        Latest latest = of(origin.caller());
        if (latest.origin.position().equals(origin.position())
                && latest.origin.answered().equals(latest.position)) {
            return latest.origin;
        }
        latest.origin = origin.sharesTimelineWith(latest.position)
                ? new Origin(origin.caller(), origin.position(), latest.position)
                : origin;
        return latest.origin;
    }

    void note(Origin answered) {
        Latest latest = of(answered.caller());
        // A slow call's row is older than those of the calls that overtook it.
        if (answered.position().compareTo(latest.position) > 0 || !answered.sharesTimelineWith(latest.position)) {
            latest.position = answered.position();
        }
        if (store.elapsedMillis() >= latest.storeAtMillis
                && store.isCurrent()
                && store.fence().isWorking()) {
            latest.storeAtMillis = store.elapsedMillis() + STORE_EVERY_MILLIS;
            STORED.put(store.rows(), ByteString.copyFromUtf8(answered.caller()), StringValue.of(latest.position));
        }
    }

    /** It is "" if no call of that caller is known to have got a verdict. */
    String latestOf(String caller) {
        return of(caller).position;
    }

    private Latest of(String caller) {
        Latest latest = byCaller.get(caller);
        if (latest == null) {
            latest = new Latest();
            latest.position = STORED.getOrEmpty(store.rows(), ByteString.copyFromUtf8(caller))
                    .getValue();
            byCaller.put(caller, latest);
        }
        return latest;
    }
}
