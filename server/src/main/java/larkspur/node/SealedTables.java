package larkspur.node;

import java.util.Map;
import java.util.stream.Collectors;
import larkspur.engine.transactions.TableByte;
import larkspur.intake.Intake;
import larkspur.spi.SealedTable;
import larkspur.storage.Sealing;

/** The tables that a node's storage seals. */
public final class SealedTables {
    /** Tests and soak runs lower this, to pass through days of sealing in minutes. Nodes share files only if they agree on it. */
    private static final String CUT_BYTES_PROPERTY = "larkspur.cutBytes";

    private SealedTables() {}

    /** By the first byte of their rows' keys. */
    public static Map<Integer, SealedTable> all() {
        return Intake.SEALED_TABLES.stream()
                .collect(Collectors.toMap(
                        rules -> Byte.toUnsignedInt(
                                TableByte.of(Intake.NUMBER, rules.table().name())),
                        rules -> rules));
    }

    /** As a real node seals them. */
    public static Sealing sealing() {
        return Sealing.of(all(), Long.getLong(CUT_BYTES_PROPERTY, Sealing.USUAL_CUT_BYTES));
    }
}
