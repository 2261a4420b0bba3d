package larkspur.simulation;

import larkspur.platform.Loop;
import larkspur.replication.Store;
import larkspur.transport.HttpClient;

/** A bug, planted by wrapping what a node is given, to show that the simulation would catch it. */
interface Plant {
    Plant NONE = new Plant() {};

    default Store store(Store store, Loop loop) {
        return store;
    }

    default HttpClient providerClient(HttpClient client, Loop loop) {
        return client;
    }
}
