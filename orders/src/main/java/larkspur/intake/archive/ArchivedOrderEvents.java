package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import larkspur.events.OrderRef;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.recovery.ArchivedChanges;
import larkspur.intake.recovery.ListedOrders;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.LateEvents;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Restore;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;
import larkspur.spi.v1.Envelope;

/**
 * Events about an order that has been archived. Intake can't know that it has heard the last of one: a step's news may have been
 * overtaken, or the warehouse may refuse a release days later. Such events wait here until the order has been brought back.
 */
public final class ArchivedOrderEvents {

    private ArchivedOrderEvents() {}

    /** Returns false if the event is not about an archived order. */
    public static boolean keep(Transaction tx, Envelope event) {
        ByteString key = event.getSubject();
        if (key.size() <= Long.BYTES
                || !ArchiveLookups.reach(tx, new OrderRef(key).stamp())
                || Tables.ORDERS.get(tx, key) != null) {
            return false;
        }
        Tables.LATE_EVENTS.put(
                tx,
                key,
                Tables.LATE_EVENTS.getOrEmpty(tx, key).toBuilder()
                        .addEvents(event.toByteString())
                        .build());
        return true;
    }

    static Optional<Lookup> firstWanted(Transaction tx, ByteString from) {
        List<ByteString> first = new ArrayList<>();
        Tables.LATE_EVENTS.scan(tx, ByteString.EMPTY, from, (key, _) -> !first.add(key));
        return first.stream().findFirst().flatMap(key -> ArchiveLookups.lookup(tx, new OrderRef(key)));
    }

    static boolean restore(Transaction tx, Restore restore) {
        Copy copy = restore.getCopy();
        LateEvents late = Tables.LATE_EVENTS.get(tx, copy.getKey());
        if (late == null || !Provenance.isLatest(tx, restore)) {
            return false;
        }
        boolean stored = Tables.ORDERS.lenient().get(tx, copy.getKey()) != null;
        if (copy.getRow().isEmpty() && !stored && !late.hasListed()) {
            // No copy can be shown in error, so the customer's lists need not wait.
            if (late.getMayLackChanges()) {
                Tables.LATE_EVENTS.put(
                        tx,
                        copy.getKey(),
                        late.toBuilder().clearMayLackChanges().build());
            }
            return false;
        }
        Tables.LATE_EVENTS.delete(tx, copy.getKey());
        if (!stored && !copy.getRow().isEmpty()) {
            putBack(tx, copy);
        }
        if (late.hasListed()) {
            ListedOrders.resolve(
                    tx,
                    new OrderRef(copy.getKey()),
                    late.getListed(),
                    !copy.getRow().isEmpty());
        }
        ArchivedChanges.giveTo(tx, new OrderRef(copy.getKey()), late);
        late.getEventsList().forEach(event -> tx.redeliver(Bytes.decode(Envelope.parser(), event)));
        return true;
    }

    /** Takes back an order that a request is about to change. It does nothing if the order is here, or the copy may be out of date. */
    public static void recall(Transaction tx, Restore restore) {
        if (!restore(tx, restore)
                && Provenance.isLatest(tx, restore)
                && Tables.ORDERS.get(tx, restore.getCopy().getKey()) == null) {
            putBack(tx, restore.getCopy());
        }
    }

    private static void putBack(Transaction tx, Copy copy) {
        OrderRow row = Bytes.decode(OrderRow.parser(), copy.getRow());
        OrderRef order = new OrderRef(copy.getKey());
        Provenance.noteRecalled(tx, copy.getKey());
        ByteString digest = ClientKeys.recall(tx, order, row.getKeyDigest());
        Tables.ORDERS.put(
                tx, copy.getKey(), row.toBuilder().setKeyDigest(digest).build());
    }
}
