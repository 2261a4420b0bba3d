package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import larkspur.intake.orders.Stamps;
import larkspur.intake.v1.KeyRow;
import larkspur.spi.SealedTable;
import larkspur.spi.Table;
import larkspur.spi.UnreadableException;

/**
 * How a table of idempotency keys is sealed. A row's times reach from the date in its key to its order's stamp. So a new UUIDv7 asks no
 * sealed file, and a {@linkplain KeySweeps sweep} only the old ones. A row that does not record its key's date may have any, and is never skipped.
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
        long accepted = Stamps.millis(row.getStamp());
        long date = DatedKeys.dateOf(row);
        return switch (row.getDateCase()) {
            case DATE_FROM_STAMP_MILLIS -> new Facts(true, erases, Math.min(date, accepted), Math.max(date, accepted));
            case UNDATED -> new Facts(true, erases, accepted, accepted);
            case DATED_FAR_AHEAD, DATE_NOT_SET -> new Facts(true, erases, Long.MIN_VALUE, Long.MAX_VALUE);
        };
    }
}
