package larkspur.testkit;

import larkspur.replication.Store;

/** A leader that does nothing of its own accord. */
class Idler implements Store.Leader {
    @Override
    public void sealing() {}

    @Override
    public void deposed() {}
}
