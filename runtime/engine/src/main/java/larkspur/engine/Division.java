package larkspur.engine;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import larkspur.engine.fence.ForkedFence;
import larkspur.engine.transactions.GroupStore;
import larkspur.engine.transactions.NodeContext;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import larkspur.spi.Rows;
import larkspur.spi.Service;
import org.jspecify.annotations.Nullable;

/**
 * Leads a group that has just forked. It drops the other half's outstanding work, in one entry for each step, and then starts the services.
 *
 * <p>Both halves divide their counts by the child's open subjects, which only that work names. So the parent keeps those subjects' rows until
 * the last entry. What the steps leave is therefore still a fork that is yet to be divided, and any later leader just begins again.
 */
final class Division implements Store.Leader {
    private static final int ROWS_IN_A_STEP = 2000;
    private static final int BYTES_IN_A_STEP = 1 << 20;

    /** A row may cost a read of its subject, which can be large, or not in the page cache. */
    private static final Duration LONGEST_STEP = Duration.ofMillis(20);

    private record KeptRow(OutstandingWork.Part part, ByteString key) {}

    private final NodeContext world;
    private final Store store;
    private final Half half;
    private final Predicate<ByteString> isOpen;
    private final Function<Set<ByteString>, Store.Leader> startServices;
    private final Queue<OutstandingWork.Part> parts;
    private final Set<ByteString> openInChild = new LinkedHashSet<>();
    private final List<KeptRow> keptUntilLast = new ArrayList<>();
    private ByteString from = ByteString.EMPTY;
    private int rowsLeft;
    private int bytesLeft;
    private Store.@Nullable Leader started;

    /** @param startServices takes the child's open subjects that had work outstanding, and must divide all other rows at once */
    Division(
            NodeContext world,
            Store store,
            Half half,
            List<Service> services,
            Function<Set<ByteString>, Store.Leader> startServices) {
        this.world = world;
        this.store = store;
        this.half = half;
        this.startServices = startServices;
        this.parts = new ArrayDeque<>(OutstandingWork.in(store, services).parts());
        this.isOpen = services.stream()
                .<Predicate<ByteString>>map(service -> {
                    Rows rows = GroupStore.rowsOf(store, service);
                    return subject -> service.countsAsOpen(rows, subject);
                })
                .reduce(_ -> false, Predicate::or);
    }

    /** Call it as the term begins. With little work, the services have started by the time it returns. */
    void start() {
        step();
        if (started == null) {
            ForkedFence.noteColdStart(store, world.random());
        }
    }

    private void step() {
        long endNanos = world.loop().nanoTime() + LONGEST_STEP.toNanos();
        rowsLeft = ROWS_IN_A_STEP;
        bytesLeft = BYTES_IN_A_STEP;
        while (!parts.isEmpty()) {
            if (!sift(parts.element(), endNanos)) {
                store.whenCommitted(this::step);
                return;
            }
            parts.remove();
            from = ByteString.EMPTY;
        }
        keptUntilLast.forEach(row -> row.part.retain(row.key, half::owns));
        started = startServices.apply(openInChild);
        keptUntilLast.clear();
        openInChild.clear();
    }

    /** Returns whether it has reached the table's end within this step. */
    private boolean sift(OutstandingWork.Part part, long endNanos) {
        Map<ByteString, ByteString> page = new LinkedHashMap<>();
        part.scan(from, (key, row) -> {
            page.put(key, row);
            rowsLeft--;
            bytesLeft -= key.size() + row.size();
            return hasRoom();
        });
        for (Map.Entry<ByteString, ByteString> row : page.entrySet()) {
            List<ByteString> kept = part.work().retain(part.rows(), row.getKey(), row.getValue(), this::keepsForNow);
            if (!kept.stream().allMatch(half::owns)) {
                keptUntilLast.add(new KeptRow(part, row.getKey()));
            }
            from = Bytes.next(row.getKey());
            if (world.loop().nanoTime() - endNanos > 0) {
                return false;
            }
        }
        return hasRoom();
    }

    private boolean hasRoom() {
        return rowsLeft > 0 && bytesLeft > 0;
    }

    private boolean keepsForNow(ByteString subject) {
        if (half.goesToChild(subject) && !openInChild.contains(subject) && isOpen.test(subject)) {
            // The subject may be a view of its row, and would keep all of that in the heap.
            openInChild.add(ByteString.copyFrom(subject.asReadOnlyByteBuffer()));
        }
        return half.owns(subject) || openInChild.contains(subject);
    }

    @Override
    public void sealing() {
        if (started != null) {
            started.sealing();
        }
    }

    @Override
    public void deposed() {
        if (started != null) {
            started.deposed();
        }
    }
}
