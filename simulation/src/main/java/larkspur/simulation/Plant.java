package larkspur.simulation;

import larkspur.platform.Disk;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.replication.Store;
import larkspur.transport.HttpClient;

/** A bug, planted by wrapping what a node is given, to show that the simulation would catch it. */
interface Plant {
    Plant NONE = new Plant() {};

    default Disk disk(Disk disk, Loop loop) {
        return disk;
    }

    /** As the stores see it. */
    default Network network(Network network, Loop loop) {
        return network;
    }

    default Store store(Store store, Loop loop) {
        return store;
    }

    default HttpClient providerClient(HttpClient client, Loop loop) {
        return client;
    }
}
