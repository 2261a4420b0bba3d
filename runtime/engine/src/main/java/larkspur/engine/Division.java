package larkspur.engine;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import larkspur.engine.fence.ForkedFence;
import larkspur.engine.transactions.GroupStore;
import larkspur.engine.transactions.NodeContext;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.Divider;
import larkspur.spi.Half;
import larkspur.spi.Service;
import org.jspecify.annotations.Nullable;

/**
 * Leads a group that has just forked. It drops the other half's outstanding work, in one entry for each step. It then lets the services read
 * ahead, also in steps, and starts them.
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
    private final Map<Service, Divider> dividers = new LinkedHashMap<>();
    private final Queue<Divider> reading;
    private final Function<Function<Service, Divider>, Store.Leader> startServices;
    private final Queue<OutstandingWork.Part> parts;
    private final Set<ByteString> openInChild = new LinkedHashSet<>();
    private final List<KeptRow> keptUntilLast = new ArrayList<>();
    private ByteString from = ByteString.EMPTY;
    private int rowsLeft;
    private int bytesLeft;
    private boolean isDeposed;
    private Store.@Nullable Leader started;

    /** @param startServices takes each service's divider, and must have those divide all other rows at once */
    Division(
            NodeContext world,
            Store store,
            Half half,
            List<Service> services,
            Function<Function<Service, Divider>, Store.Leader> startServices) {
        this.world = world;
        this.store = store;
        this.half = half;
        this.startServices = startServices;
        this.parts = new ArrayDeque<>(OutstandingWork.in(store, services).parts());
        services.forEach(service -> dividers.put(service, service.divider(GroupStore.rowsOf(store, service), half)));
        this.reading = new ArrayDeque<>(dividers.values());
    }

    /** Call it as the term begins. With little work, the services have started by the time it returns. */
    void start() {
        step();
        if (started == null) {
            ForkedFence.noteColdStart(store, world.random());
        }
    }

    private void step() {
        if (isDeposed) {
            return;
        }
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
        if (!readAhead(endNanos)) {
            // Reading writes nothing, so the next step waits only for the node's other work.
            world.loop().schedule(Duration.ZERO, this::step);
            return;
        }
        keptUntilLast.forEach(row -> row.part.retain(row.key, half::owns));
        started = startServices.apply(service -> Objects.requireNonNull(dividers.remove(service)));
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

    /** Returns whether all has been read within this step. */
    private boolean readAhead(long endNanos) {
        while (!reading.isEmpty() && hasRoom() && world.loop().nanoTime() - endNanos <= 0) {
            rowsLeft--;
            reading.element().readAhead().ifPresentOrElse(bytes -> bytesLeft -= bytes, reading::remove);
        }
        return reading.isEmpty();
    }

    private boolean hasRoom() {
        return rowsLeft > 0 && bytesLeft > 0;
    }

    private boolean keepsForNow(ByteString subject) {
        if (half.goesToChild(subject) && !openInChild.contains(subject)) {
            // The subject may be a view of its row, and would keep all of that in the heap.
            ByteString copy = ByteString.copyFrom(subject.asReadOnlyByteBuffer());
            if (dividers.values().stream().anyMatch(divider -> divider.countsAsOpen(copy))) {
                openInChild.add(copy);
            }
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
        isDeposed = true;
        if (started != null) {
            started.deposed();
        }
    }
}
