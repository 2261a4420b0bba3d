package larkspur.replication;

import larkspur.storage.SpareFiles;

/** Decides when the node's {@link SpareFiles} go: once they have not been of use for a while, when their room is needed, and at each purge. */
final class SpareKeeper {
    /** A node that has come back is given one replica after another, and each such move begins soon after the last has ended. */
    private static final int KEPT_PULSES = 600 * RaftClock.PER_SECOND;

    private final Host host;
    private boolean mayHaveAny;
    private long usedAt;

    SpareKeeper(Host host) {
        this.host = host;
    }

    /** Call it before a replica's folder is deleted. */
    void expectMore() {
        mayHaveAny = true;
        noteUse();
    }

    void noteUse() {
        usedAt = host.pulse.now();
    }

    void onPulse() {
        if (mayHaveAny
                && host.pulse.isSecond()
                && (host.pulse.now() - usedAt > KEPT_PULSES
                        || host.machine.engine().isShortWith(0, 0))) {
            deleteAll(() -> {});
        }
    }

    void deleteAll(Runnable then) {
        mayHaveAny = false;
        host.rowsWorker.run(() -> SpareFiles.deleteAll(host.machine.disk()), then);
    }
}
