package larkspur.load.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.RunClock;
import larkspur.load.v1.Fault;
import larkspur.load.v1.FaultRecord;

/**
 * Every fault of a cluster, kept by the one program that injects them. A checker takes the nodes and providers to be well at all
 * other times. Make it just before the load starts, so that both take their time from the same wall clock. For one thread.
 */
public final class FaultLog {
    private final RunClock clock = new RunClock();
    private final FaultRecord.Builder record = FaultRecord.newBuilder().setFromMicros(clock.micros());
    private final List<Fault.Builder> open = new ArrayList<>();

    /** Call it before the fault is injected. */
    public void begin(Fault.Victim victim, String name) {
        open.add(Fault.newBuilder().setVictim(victim).setName(name).setBeganMicros(clock.micros()));
    }

    /** Call it once the providers answer again and every node is ready. */
    public void endAll() {
        open.forEach(fault -> record.addFaults(fault.setEndedMicros(clock.micros())));
        open.clear();
    }

    /** Ends the record, and adds it to the latest history in the folder. */
    public void save(Path historyDir) throws IOException {
        endAll();
        try (Blocks file = new Blocks(History.all(historyDir).getLast().folder().resolve(History.FAULTS_FILE))) {
            file.add(record.setUntilMicros(clock.micros()).build());
        }
    }
}
