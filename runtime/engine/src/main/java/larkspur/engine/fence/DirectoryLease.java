package larkspur.engine.fence;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.spi.Fence;
import larkspur.spi.Position;

/**
 * The directory's lease at one region of each provider. Its position has the number of nodes as its term, and the map's version as its index.
 * The directory makes no calls, so its fence guards nothing: each leader installs one above the last, and its positions then count, though
 * they may be lower after a restore. The fence's timeline is the time at which the map's latest era began, so a region that has missed
 * a restore is known. A count of restores would not do: two restores of one copy reach the same count.
 */
public record DirectoryLease(Loop loop, RandomGenerator random, Leases leases, Lineage lineage, List<Region> regions)
        implements MapLease {
    @Override
    public Reading read(int eraBegan) {
        return new Probes(eraBegan, () -> {});
    }

    /** Reads the lease through other clients of the same regions. The task runs once they are no longer needed. */
    public Reading readAt(int eraBegan, List<Region> reached, Runnable release) {
        Leases apart = new Leases(loop, () -> 0);
        DirectoryLease there = new DirectoryLease(loop, random, apart, lineage, reached);
        return there.new Probes(eraBegan, () -> {
            reached.forEach(region -> apart.at(region).stop());
            release.run();
        });
    }

    @Override
    public Runnable hold(Supplier<Extent> extent) {
        List<Holding> holdings =
                regions.stream().map(region -> new Holding(region, extent)).toList();
        holdings.forEach(Holding::begin);
        return () -> holdings.forEach(Holding::end);
    }

    private String callerAt(Region region) {
        return lineage.id() + "/directory/" + region.name();
    }

    private final class Probes implements Reading {
        private final long beganNanos = loop.nanoTime();
        private final Map<Region, Position> heard = new HashMap<>();
        private final List<LeaseProbe> probes =
                regions.stream().map(this::probe).toList();

        private final int eraBegan;
        private final Runnable onStop;

        Probes(int eraBegan, Runnable onStop) {
            this.eraBegan = eraBegan;
            this.onStop = onStop;
        }

        private LeaseProbe probe(Region region) {
            LeaseProbe probe = new LeaseProbe(
                    loop,
                    region,
                    leases.at(region),
                    callerAt(region),
                    found -> {
                        found.flatMap(Witness.CallerFence::highest).ifPresent(position -> heard.put(region, position));
                        return true;
                    },
                    () -> {});
            probe.start();
            return probe;
        }

        @Override
        public Finding finding() {
            boolean isPatient = loop.nanoTime() - beganNanos < ColdStartCheck.PATIENCE.toNanos();
            if (probes.stream().anyMatch(probe -> probe.finding() == LeaseProbe.Finding.RENEWED)) {
                return new Renewed();
            }
            if (probes.stream()
                    .anyMatch(probe ->
                            probe.finding() == LeaseProbe.Finding.PENDING && (probe.hasBeenAnswered() || isPatient))) {
                return new Pending();
            }
            if (probes.stream().noneMatch(probe -> probe.finding() == LeaseProbe.Finding.RUN_OUT)) {
                return new Silent();
            }
            return new RunOut(heard.values().stream()
                    .filter(position -> position.fence().timeline() >= eraBegan)
                    .map(position -> new Extent(
                            position.index(), position.term(), position.fence().timeline()))
                    .max(Comparator.comparingInt(Extent::nodes).thenComparingLong(Extent::version)));
        }

        @Override
        public void stop() {
            probes.forEach(LeaseProbe::stop);
            onStop.run();
        }
    }

    /** It learns the region's fence from the answer to a renewal, which changes nothing there until the fence is its own. */
    private final class Holding implements RegionLeases.Holder {
        private final Region region;
        private final Supplier<Extent> extent;
        private Fence fence = new Fence(0, 0, random.nextLong());
        private boolean installing;
        private boolean isStored;
        private long sentVersion;

        Holding(Region region, Supplier<Extent> extent) {
            this.region = region;
            this.extent = extent;
        }

        void begin() {
            leases.at(region).add(this);
        }

        void end() {
            leases.at(region).remove(this);
        }

        @Override
        public String caller() {
            return callerAt(region);
        }

        @Override
        public boolean hasNews() {
            return leases.areEverywhere()
                    && (!isStored || sentVersion != extent.get().version());
        }

        @Override
        public Position renewing() {
            Extent now = extent.get();
            sentVersion = now.version();
            return new Position(fence, now.nodes(), now.version());
        }

        @Override
        public void hear(Position sent, long sentNanos, Optional<Witness.LeaseState> before) {
            if (before.isEmpty() || installing || !sent.fence().equals(fence)) {
                return;
            }
            Optional<Fence> current = before.get().fence();
            isStored = current.equals(Optional.of(fence));
            if (!isStored && leases.areEverywhere()) {
                installAbove(current, before.get().highest());
            }
        }

        /** A region that has lost its fences may have kept the position. */
        private void installAbove(Optional<Fence> current, Optional<Position> highest) {
            Fence last = current.or(() -> highest.map(Position::fence)).orElse(fence);
            Fence next = last.next(Math.max(last.timeline(), extent.get().eraBegan()), random);
            installing = true;
            region.witness()
                    .install(
                            new Witness.Installation(
                                    caller(),
                                    next,
                                    current.stream().toList(),
                                    current.isEmpty(),
                                    Optional.of(Position.HIGHEST)),
                            answer -> {
                                installing = false;
                                if (answer instanceof Witness.Installed) {
                                    fence = next;
                                }
                            });
        }
    }
}
