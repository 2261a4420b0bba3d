package larkspur.replication;

import io.microraft.RaftEndpoint;

/** A node, as MicroRaft names it. */
record Member(int node) implements RaftEndpoint {
    static int nodeOf(RaftEndpoint endpoint) {
        return ((Member) endpoint).node;
    }

    @Override
    public Object getId() {
        return node;
    }
}
