package larkspur.engine.gate;

/** What a call has that a provider may treat differently, such as its card, its customer and its items. */
@FunctionalInterface
public interface Traits {
    Traits NONE = () -> new int[0];

    /** A hash of each, with no repeats. The gate asks only while some calls are in trouble. */
    int[] hashes();
}
