package larkspur.engine.fence;

import java.util.Optional;
import java.util.function.Supplier;

/** The directory's lease at the providers, which shows how far its map had got and whether another copy of it runs. */
public interface MapLease {
    /** For a directory that has no witnesses. They then count as having heard of no map. */
    MapLease NONE = new MapLease() {
        @Override
        public Reading read(int eraBegan) {
            return () -> new RunOut(Optional.empty());
        }

        @Override
        public Runnable hold(Supplier<Extent> extent) {
            return () -> {};
        }
    };

    /**
     * How far a map has got.
     *
     * @param nodes how many have ever been members
     * @param eraBegan when its latest era began
     */
    record Extent(long version, int nodes, int eraBegan) {}

    /** What the witnesses have said so far. */
    sealed interface Finding {}

    /** One is about to answer, or the lease is about to run out. */
    record Pending() implements Finding {}

    /** Another copy of the directory is renewing the lease. */
    record Renewed() implements Finding {}

    /** No witness answers. */
    record Silent() implements Finding {}

    /** Nobody renews the lease. The extent is the furthest that a witness which answers has heard of. */
    record RunOut(Optional<Extent> furthest) implements Finding {}

    /** Reads the lease, and changes nothing, until it is stopped. */
    interface Reading {
        Finding finding();

        default void stop() {}
    }

    /** Leaves out what was written before the reader's latest era began, which may be of a history that a restore has abandoned. */
    Reading read(int eraBegan);

    /** Takes the lease, whoever has it, and renews it until the returned task is run. */
    Runnable hold(Supplier<Extent> extent);
}
