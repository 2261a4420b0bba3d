package larkspur.directory;

import java.time.Duration;
import java.util.stream.IntStream;
import larkspur.platform.Loop;
import larkspur.replication.Stores;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does on a folder that belongs to no cluster: it asks for the map, and its replicas take no part until it has one.
 * Their start gates ask only the node's own trio. If all of those have empty disks, they would found their groups again.
 */
final class Inquiry {
    private static final Logger LOG = LoggerFactory.getLogger(Inquiry.class);
    private static final int MOST_ASKED = 6;
    private static final Duration STEP = Duration.ofMillis(250);
    /** A map that nobody has confirmed may be from a node that was long away. Meanwhile a directory calls on its lost nodes. */
    private static final int STEPS_UNCONFIRMED = 20;

    private static final int STEPS_BETWEEN_WARNINGS = 240;
    private static final int STEPS_BETWEEN_LOOKS = 4;
    private static final int FIRST_WARNING_STEP = 8;

    private final Loop loop;
    private final Atlas atlas;
    private final Courier courier;
    private final Vetting vetting;
    private final Stores stores;
    private final int self;
    private final Runnable lookAtFolder;
    private boolean holding;
    private long steps;
    private int stepsWithMap;

    /** @param lookAtFolder takes the id that {@code larkspur init} may have put there */
    Inquiry(Loop loop, Atlas atlas, Courier courier, Vetting vetting, Stores stores, int self, Runnable lookAtFolder) {
        this.loop = loop;
        this.atlas = atlas;
        this.courier = courier;
        this.vetting = vetting;
        this.stores = stores;
        this.self = self;
        this.lookAtFolder = lookAtFolder;
    }

    /** Call it before the replicas are placed. */
    void start() {
        holding = !atlas.hasCluster();
        if (holding) {
            stores.holdGates(true);
            loop.execute(this::step);
        }
    }

    /** Call it after taking any news. Version 0 is the map of a cluster that is only now being founded. */
    void review() {
        if (holding
                && atlas.hasCluster()
                && (atlas.version() == 0 || vetting.isConfirmed() || stepsWithMap >= STEPS_UNCONFIRMED)) {
            holding = false;
            stores.holdGates(false);
        }
    }

    private void step() {
        if (atlas.hasCluster()) {
            stepsWithMap++;
        } else if (steps % STEPS_BETWEEN_LOOKS == 0) {
            lookAtFolder.run();
        }
        review();
        if (!holding) {
            return;
        }
        if (steps++ % STEPS_BETWEEN_WARNINGS == FIRST_WARNING_STEP && !atlas.hasCluster()) {
            LOG.warn(Directory.NO_CLUSTER);
        }
        // The directory's first node, and founders that lie far apart, which seldom share a fate.
        int founders = atlas.founding().founders().size();
        IntStream.concat(
                        IntStream.of(0),
                        IntStream.rangeClosed(1, MOST_ASKED)
                                .map(turn -> (self + turn * founders / (MOST_ASKED + 1)) % founders))
                .filter(node -> node != self)
                .forEach(courier::ask);
        loop.schedule(STEP, this::step);
    }
}
