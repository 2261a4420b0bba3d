package larkspur.engine;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import larkspur.engine.fence.ChildFence;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.routing.Placement;
import larkspur.engine.transactions.NodeContext;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.spi.Divider;
import larkspur.spi.Half;
import larkspur.spi.Service;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a shard when the map asks for that, during one term as its leader. See journal/splitting.md, and the model in tests/models/.
 *
 * <pre>
 * install the child's fence ─▶ stop calling, and replace the own fence ─▶ fork ─▶ each half's first leader divides the rows
 * </pre>
 *
 * The map and a restore take shards only in the order of their numbers, so a shard splits only once both have the split before. Orders are accepted
 * until the fork, and again after the two elections that follow it.
 */
final class Splitter {
    private static final Logger LOG = LoggerFactory.getLogger(Splitter.class);
    private static final Duration RETRY = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration BACKUP_POLL = Duration.ofMillis(50);

    /** For how long calls may stand still, until the split is given up for now. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration AFTER_GIVING_UP = Duration.ofSeconds(10);

    /** A count of much work is a long turn of the loop, and frequent long turns slow the drain of that work. */
    private static final Duration RECOUNT = Duration.ofSeconds(10);

    private static final String PROVIDERS = "the providers to answer";
    private static final String BACKUP = "the backup to catch up";

    private final NodeContext world;
    private final Placement placement;
    private final GroupId id;
    private final Store store;
    private final GroupFence fence;
    private final List<ServiceRuntime> services;
    private @Nullable ChildFence child;
    private boolean active;
    private long giveUpNanos;
    private long recountNanos;
    private String waitsFor = "";

    Splitter(
            NodeContext world,
            Placement placement,
            GroupId id,
            Store store,
            GroupFence fence,
            List<ServiceRuntime> services) {
        this.world = world;
        this.placement = placement;
        this.id = id;
        this.store = store;
        this.fence = fence;
        this.services = services;
        this.recountNanos = world.loop().nanoTime();
        this.giveUpNanos = world.loop().nanoTime() + PATIENCE.toNanos();
    }

    /** Drops what a {@link Division} has left of the other half's rows. Call it before the services start. */
    void divide(Half half, Function<Service, Divider> dividers) {
        LOG.info(
                "Shard {} has split. {} now owns buckets {} to {}",
                half.whole().shard(),
                id,
                fence.range().first(),
                fence.range().end() - 1);
        for (ServiceRuntime service : services) {
            service.inbox.divide(half);
            RuntimeException failure = service.store.attempt(dividers.apply(service.store.service())::divide);
            if (failure != null) {
                throw failure;
            }
        }
    }

    /** Call it as the term begins, and when the map may have asked for the split. */
    void wake() {
        if (!active && (fence.isSplitting() || isWanted())) {
            active = true;
            stepAfter(POLL);
        }
    }

    /** Empty unless the split is held up. */
    String waitsFor() {
        return waitsFor;
    }

    /** Call it last as an entry is sealed, when no call is in flight that the rows don't show. */
    void forkIfReady() {
        if (!fence.isSplitting() || !mayFork()) {
            return;
        }
        if (objection().isEmpty()) {
            store.fork(fence.range().nextChild());
        } else {
            // No work drains while the calls stand still.
            giveUpNanos = world.loop().nanoTime();
        }
    }

    private boolean isWanted() {
        return placement.wantsShard(fence.range().nextChild());
    }

    private boolean hasTurn() {
        return fence.range().nextChild() <= placement.mappedShards() && backupAllows();
    }

    private boolean backupAllows() {
        return world.backupWait()
                .allowsSplit(services.getFirst().store.id(), fence.range().nextChild());
    }

    private boolean mayFork() {
        return hasTurn()
                && fence.isOpen()
                && fence.holdsAll()
                && services.stream().noneMatch(ServiceRuntime::hasCallsInFlight);
    }

    private void stepAfter(Duration pause) {
        world.loop().schedule(pause, this::step);
    }

    private boolean isCurrent() {
        return services.getFirst().store.isCurrent();
    }

    private void step() {
        if (!isCurrent()) {
            return;
        }
        if (fence.isSplitting()) {
            awaitFork();
        } else if (isWanted()) {
            prepare();
        } else {
            active = false;
            waitsFor = "";
        }
    }

    private void prepare() {
        if (fence.isWorking() && !backupAllows()) {
            waitsFor = BACKUP;
            stepAfter(BACKUP_POLL);
            return;
        }
        if (mustWait()) {
            stepAfter(RETRY);
            return;
        }
        waitsFor = waitsFor.equals(BACKUP) ? "" : waitsFor;
        ChildFence next = child == null || child.isOutdated() ? new ChildFence(fence, id, world.random()) : child;
        child = next;
        next.install(installed -> {
            if (installed && isCurrent() && !next.isOutdated() && !mustWait()) {
                giveUpNanos = world.loop().nanoTime() + PATIENCE.toNanos();
                next.beginSplit();
                stepAfter(POLL);
            } else {
                waitsFor = installed ? waitsFor : PROVIDERS;
                stepAfter(RETRY);
            }
        });
    }

    private boolean mustWait() {
        Optional<String> reason = !fence.isWorking()
                ? Optional.of("its recovery")
                : !fence.holdsAll() ? Optional.of(PROVIDERS) : objection();
        reason.ifPresent(words -> waitsFor = words);
        return reason.isPresent();
    }

    private void awaitFork() {
        if (mayFork()) {
            services.getFirst().store.requestSeal();
        }
        if (world.loop().nanoTime() - giveUpNanos < 0) {
            stepAfter(POLL);
            return;
        }
        waitsFor = objection().orElse(hasTurn() ? PROVIDERS : "the split before it");
        LOG.warn("The split of {} is put off, since it waits for {}", id, waitsFor);
        fence.giveUpSplit();
        stepAfter(AFTER_GIVING_UP);
    }

    private Optional<String> objection() {
        // The map asked for the split with all replicas in place, but a stand-in or a repair may have come since.
        if (store.hasLearner()) {
            return Optional.of("all its replicas to be up and in place");
        }
        List<String> reasons = new ArrayList<>();
        for (ServiceRuntime service : services) {
            if (service.store.attempt(
                            tx -> service.store.service().splitWaitsFor(tx).ifPresent(reasons::add))
                    != null) {
                reasons.add("an error in its leader's log to be mended");
            }
        }
        return reasons.stream()
                .findFirst()
                .or(() -> Optional.of("its queued calls and events to drain").filter(_ -> hasTooMuchWork()));
    }

    private boolean hasTooMuchWork() {
        if (world.loop().nanoTime() - recountNanos < 0) {
            return true;
        }
        Map<Service, List<ByteString>> queues = new LinkedHashMap<>();
        services.forEach(each -> queues.put(
                each.store.service(), each.hasProvider() ? each.dispatcher().queuePrefixes() : List.of()));
        boolean tooMuch = OutstandingWork.in(store, List.copyOf(queues.keySet()))
                .isTooMuchToSplit(service -> queues.getOrDefault(service, List.of()));
        recountNanos = world.loop().nanoTime() + (tooMuch ? RECOUNT.toNanos() : 0);
        return tooMuch;
    }
}
