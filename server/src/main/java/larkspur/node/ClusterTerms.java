package larkspur.node;

import java.util.Optional;
import larkspur.directory.ClusterId;
import larkspur.directory.ClusterMap;
import larkspur.transport.Terms;

/** The id of a node's cluster, as its peers are told it. A node on an empty folder learns it while it runs. */
record ClusterTerms(ClusterMap clusterMap) implements Terms {
    @Override
    public String text() {
        return clusterMap.history().cluster();
    }

    @Override
    public Optional<String> objectionTo(String other) {
        return ClusterId.agree(text(), other)
                ? Optional.empty()
                : Optional.of("its data folder belongs to another cluster than this node's, " + text());
    }
}
