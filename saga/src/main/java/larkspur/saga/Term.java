package larkspur.saga;

import java.util.List;
import larkspur.replication.Store;

/** One term of leadership of a Raft group, and the services that work on the group during it. */
record Term(List<Reign> reigns) implements Store.Leader {
    @Override
    public void sealing() {
        reigns.forEach(Reign::sealing);
    }

    @Override
    public void deposed() {
        reigns.forEach(Reign::deposed);
    }
}
