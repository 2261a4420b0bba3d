package larkspur.spi;

import java.util.function.Consumer;
import larkspur.spi.v1.RecoverShard;
import larkspur.spi.v1.RecoveryReport;
import larkspur.spi.v1.RecoveryReport.Phase;
import larkspur.spi.v1.StoredRecovery;

/** The row in which an operator asks for a shard's recovery, and in which the shard's leader reports how that is going. */
public final class RecoveryRow {
    private static final Cell<StoredRecovery> ROW = new Cell<>('N', StoredRecovery.getDefaultInstance());

    private RecoveryRow() {}

    /** Records a request to start, and returns the report. The leader takes the request up within a moment. */
    public static RecoveryReport answer(Rows rows, RecoverShard request) {
        if (request.getStart()) {
            StoredRecovery.Builder row = read(rows).toBuilder();
            if (!row.hasAsked()) {
                row.getReportBuilder().setPhase(Phase.CHECKING).clearReason();
            }
            row.setAsked(request);
            ROW.set(rows, row.build());
        }
        return read(rows).getReport();
    }

    public static StoredRecovery read(Rows rows) {
        return ROW.get(rows);
    }

    /** Writes nothing if the change leaves the row as it was. */
    public static void change(Rows rows, Consumer<StoredRecovery.Builder> change) {
        StoredRecovery before = read(rows);
        StoredRecovery.Builder row = before.toBuilder();
        change.accept(row);
        StoredRecovery after = row.build();
        if (!after.equals(before)) {
            ROW.set(rows, after);
        }
    }
}
