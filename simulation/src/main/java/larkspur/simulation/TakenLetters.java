package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.events.OrderRef;
import larkspur.replication.Store;
import larkspur.saga.transactions.TableByte;

/** When each order lost a dead letter. A job names no order, and a replay's answer may be lost, but each takes a letter. */
final class TakenLetters {
    private static final int TABLE = TableByte.of(Plan.SERVICES.indexOf("intake"), 'd');
    /** The table, the step and the reason. */
    private static final int BYTES_BEFORE_THE_ORDER = 3;

    private final Story story;
    private final Map<String, List<Long>> byOrder = new HashMap<>();

    TakenLetters(Story story) {
        this.story = story;
    }

    Store watch(Store store) {
        return new SameStore(store) {
            @Override
            public void delete(ByteString key) {
                super.delete(key);
                if (key.byteAt(0) == (byte) TABLE) {
                    note(new OrderRef(key.substring(BYTES_BEFORE_THE_ORDER)).id());
                }
            }

            // A copy forgets a write that had not committed. If the term ends first, the write's own time is all that
            // is known.
            private void note(String order) {
                List<Long> times = byOrder.computeIfAbsent(order, _ -> new ArrayList<>());
                int index = times.size();
                times.add(story.micros());
                whenCommitted(() -> times.set(index, story.micros()));
            }
        };
    }

    /** In microseconds, earliest first. */
    List<Long> of(String order) {
        return byOrder.getOrDefault(order, List.of()).stream().sorted().toList();
    }
}
