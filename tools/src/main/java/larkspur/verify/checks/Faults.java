package larkspur.verify.checks;

import java.util.List;
import java.util.function.Predicate;
import larkspur.load.v1.Fault;
import larkspur.load.v1.FaultRecord;

/** The histories' records of faults, with times on the evidence's clock. At a time that none covers, anything may have failed. */
public record Faults(List<FaultRecord> records) {
    public static final Faults UNRECORDED = new Faults(List.of());

    boolean areRecorded(long fromMicros, long untilMicros) {
        return hadNone(_ -> false, fromMicros, untilMicros);
    }

    boolean wereNodesWell(long fromMicros, long untilMicros) {
        return hadNone(fault -> fault.getVictim() == Fault.Victim.NODES, fromMicros, untilMicros);
    }

    /** The aftermath is the time after each fault in which its backlog may still be draining. */
    boolean wasAllWell(long fromMicros, long untilMicros, long aftermathMicros) {
        return areRecorded(fromMicros, untilMicros)
                && records.stream()
                        .noneMatch(record -> has(record, _ -> true, fromMicros - aftermathMicros, untilMicros));
    }

    private boolean hadNone(Predicate<Fault> kind, long fromMicros, long untilMicros) {
        return records.stream()
                .anyMatch(record -> record.getFromMicros() <= fromMicros
                        && untilMicros <= record.getUntilMicros()
                        && !has(record, kind, fromMicros, untilMicros));
    }

    private static boolean has(FaultRecord record, Predicate<Fault> kind, long fromMicros, long untilMicros) {
        return record.getFaultsList().stream()
                .filter(kind)
                .anyMatch(fault -> fault.getBeganMicros() <= untilMicros && fromMicros <= fault.getEndedMicros());
    }
}
