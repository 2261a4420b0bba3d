package larkspur.replication;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import larkspur.platform.LoadMonitor;
import larkspur.replication.v1.Room;
import larkspur.storage.Corruption;
import larkspur.storage.Database;
import larkspur.storage.Rows;

/** Looks after the files of a node's replicas: it scrubs them one after another, and retries the merges that were put off. */
final class Upkeep {
    /** A pulse's share of 2 MiB a second, which reads 170 GiB a day. */
    private static final int SCRUB_BYTES = (2 << 20) / RaftClock.PER_SECOND;

    /** A node that has just started has more pressing work. */
    private static final int FIRST_PASS_PULSES = 60 * RaftClock.PER_SECOND;

    private static final int LEAST_PULSES_BETWEEN_PASSES = 600 * RaftClock.PER_SECOND;
    private static final int RETRY_PULSES = 10 * RaftClock.PER_SECOND;

    private record Step(boolean last, Optional<Corruption> damage) {}

    private final Host host;
    private final Queue<Replica> unscrubbed = new ArrayDeque<>();
    private long nextPassAt = FIRST_PASS_PULSES;
    private long busyUntil;
    private boolean reading;

    Upkeep(Host host) {
        this.host = host;
    }

    void onPulse(Collection<Replica> replicas) {
        if (host.machine.loop().load().headroom(LoadMonitor.Priority.UPKEEP) < 1) {
            busyUntil = host.pulse.now() + RETRY_PULSES;
        }
        if (replicas.stream().anyMatch(it -> it.leads() && it.checkpointer().isFallingBehind())) {
            host.machine.loop().load().noteStrain();
        }
        host.machine.engine().noteLoop(host.pulse.now() < busyUntil);
        if (host.pulse.now() % RETRY_PULSES == 0
                || (host.pressure.room() == Room.ROOM_BEING_MADE && host.pulse.isSecond())) {
            replicas.stream()
                    .map(Replica::rows)
                    .filter(Objects::nonNull)
                    .forEach(rows -> rows.database().retryMerges());
        }
        if (unscrubbed.isEmpty() && host.pulse.now() >= nextPassAt) {
            nextPassAt = host.pulse.now() + LEAST_PULSES_BETWEEN_PASSES;
            unscrubbed.addAll(replicas);
        }
        if (!reading && !unscrubbed.isEmpty() && host.machine.loop().load().headroom(LoadMonitor.Priority.UPKEEP) > 1) {
            scrub(unscrubbed.element());
        }
    }

    private void scrub(Replica replica) {
        Rows rows = replica.rows();
        if (rows == null) {
            unscrubbed.remove();
            return;
        }
        reading = true;
        long lineage = replica.lineage();
        host.rowsWorker.call(() -> step(rows.database()), step -> {
            reading = false;
            step.damage.ifPresent(damage -> replica.noteDamage(damage, lineage));
            if (step.last) {
                unscrubbed.remove();
            }
        });
    }

    private static Step step(Database database) {
        try {
            return new Step(database.scrub(SCRUB_BYTES), Optional.empty());
        } catch (Corruption damage) {
            return new Step(true, Optional.of(damage));
        }
    }
}
