package larkspur.engine.fence;

/** What a node knows of its cluster's descent. */
public interface Lineage {
    /** For a cluster that has its providers to itself and is never marked as restored, as in a test. */
    Lineage SOLE = new Lineage() {
        @Override
        public String id() {
            return "0000000000000000";
        }

        @Override
        public int restores() {
            return 0;
        }
    };

    /** An id that outlasts restores. A group reads it once, at its first start, and stores it. */
    String id();

    /** How often an operator has marked the cluster's folders as restored. A group closes once for each rise. */
    int restores();

    /** Whether the cluster is a copy for a rehearsal, whose providers are not those of its data. */
    default boolean isRehearsal() {
        return false;
    }
}
