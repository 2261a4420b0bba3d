package larkspur.engine;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.engine.calls.Dispatcher;
import larkspur.engine.messaging.Inbox;
import larkspur.engine.messaging.Outbox;
import larkspur.engine.transactions.GroupStore;
import larkspur.engine.transactions.ParkedMessages;
import larkspur.replication.Store;
import larkspur.spi.Rows;
import larkspur.spi.Service;
import larkspur.spi.WorkTable;

/** The tables of a group that a split must read row by row. The split's guard and its division share this list, so neither can miss one. */
record OutstandingWork(List<Part> parts) {
    /** The shard serves nobody while it reads them. This leaves room for the 20,000 open orders that intake allows. See journal/splitting.md. */
    private static final int MOST_ROWS = 30_000;

    private static final long MOST_BYTES = 32 << 20;

    private static final List<WorkTable<?>> OF_EVERY_SERVICE =
            List.of(Outbox.WORK, Inbox.WORK, ParkedMessages.WORK, Dispatcher.WORK);

    /** One table of one service. */
    record Part(Service service, Rows rows, WorkTable<?> work) {
        void scan(ByteString from, BiPredicate<ByteString, ByteString> visitor) {
            work.table().encoded().scan(rows, ByteString.EMPTY, from, visitor);
        }

        void retain(ByteString key, Predicate<ByteString> test) {
            work.retain(rows, key, work.table().encoded().getOrEmpty(rows, key), test);
        }
    }

    static OutstandingWork in(Store store, List<Service> services) {
        return new OutstandingWork(services.stream()
                .flatMap(service -> Stream.concat(OF_EVERY_SERVICE.stream(), service.workTables().stream())
                        .map(work -> new Part(service, GroupStore.rowsOf(store, service), work)))
                .toList());
    }

    /**
     * Reads no further than the limits. It takes the calls queue by queue, since a store skips deleted rows quickly only at the start of a scan,
     * and a queue that drains has millions before it. That leaves out their index, which has fewer rows than they do.
     */
    boolean isTooMuchToSplit(Function<Service, List<ByteString>> queuePrefixes) {
        long[] rows = {0};
        long[] bytes = {0};
        BooleanSupplier fits = () -> rows[0] <= MOST_ROWS && bytes[0] <= MOST_BYTES;
        for (Part part : parts) {
            for (ByteString prefix :
                    part.work.equals(Dispatcher.WORK) ? queuePrefixes.apply(part.service) : List.of(ByteString.EMPTY)) {
                part.work.table().encoded().scan(part.rows, prefix, prefix, (key, row) -> {
                    rows[0]++;
                    bytes[0] += key.size() + row.size();
                    return fits.getAsBoolean();
                });
            }
        }
        return !fits.getAsBoolean();
    }
}
