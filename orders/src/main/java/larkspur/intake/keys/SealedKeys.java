package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import larkspur.intake.v1.KeyRow;
import larkspur.spi.SealedTable;
import larkspur.spi.Table;
import larkspur.spi.UnreadableException;

/**
 * How a table of idempotency keys is sealed. A row's time is the date in its key, so a new UUIDv7 asks no sealed file. A row that
 * does not record its key's date may have any, and is never skipped.
 */
public record SealedKeys(Table<KeyRow> table) implements SealedTable {
    @Override
    public Facts examine(ByteString key, ByteString stored) {
        KeyRow row;
        try {
            row = table.decode(stored);
        } catch (UnreadableException _) {
            return Facts.UNFINISHED;
        }
        boolean erases = row.getContentLost();
        return switch (row.getDateCase()) {
            case DATE_FROM_STAMP_MILLIS -> new Facts(true, erases, DatedKeys.dateOf(row), DatedKeys.dateOf(row));
            case UNDATED -> new Facts(true, erases, Long.MAX_VALUE, Long.MIN_VALUE);
            case DATED_FAR_AHEAD, DATE_NOT_SET -> new Facts(true, erases, Long.MIN_VALUE, Long.MAX_VALUE);
        };
    }
}
