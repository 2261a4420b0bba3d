package larkspur.intake.archive;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import larkspur.events.Events;
import larkspur.events.OrderEvent.HoldRenewed;
import larkspur.events.OrderEvent.PaymentAuthorized;
import larkspur.events.OrderRef;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.changes.PersonalData;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.orders.ErasedCustomers;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.ScanSteps;
import larkspur.intake.orders.Stamps;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.UndecidedOrders;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.ArchiveResult;
import larkspur.intake.v1.Copies;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Gather;
import larkspur.intake.v1.Gathered;
import larkspur.intake.v1.IndexOrigin;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Reply;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/** Answers an archivist. Each answer is a short piece of work, since it runs between two customers' requests. */
public final class ArchiveRequests {
    private static final Set<Integer> NEWS_OF_A_HOLD =
            Set.of(Events.typeOf(PaymentAuthorized.class), Events.typeOf(HoldRenewed.class));
    private static final Duration CLOCK_ERROR = Duration.ofSeconds(10);
    private static final int MOST_ROWS = 512;
    private static final int MOST_BYTES = 256 << 10;

    public Reply.Builder answer(Transaction tx, ArchiveRequest archiveRequest) {
        Reply.Builder reply = Reply.newBuilder();
        ArchiveResult.Builder result = ArchiveResult.newBuilder();
        return reply.setChore(
                switch (archiveRequest.getKindCase()) {
                    case READ_LABEL -> result.setLabel(ArchiveCatalog.label(tx));
                    case SIGHT -> result.setLabel(ArchiveCatalog.sight(tx, archiveRequest.getSight()));
                    case GATHER -> {
                        Gather gather = archiveRequest.getGather();
                        if (FoundCopies.areWanted(tx, gather.getSearchHome())) {
                            yield result.setUnsearched(ArchiveLookups.everything(tx));
                        }
                        yield gather.getSearchHome() > 0
                                ? result.setDone(true)
                                : result.setGathered(gather(tx, gather));
                    }
                    case REATTACH -> result.setDone(FoundCopies.take(tx, archiveRequest.getReattach()));
                    case SHELVE -> result.setDone(ArchiveCatalog.shelve(tx, archiveRequest.getShelve()));
                    case RELEASE -> {
                        release(tx, archiveRequest.getRelease());
                        yield result.setDone(true);
                    }
                    case FIND_WANTED -> {
                        ArchivedOrderEvents.firstWanted(tx, archiveRequest.getFindWanted())
                                .ifPresent(reply::setLookup);
                        yield result.setDone(true).setAccepted(Backlogs.accepted(tx));
                    }
                    case FIND_SLICE -> {
                        ArchiveLookups.sliceWith(tx, archiveRequest.getFindSlice())
                                .ifPresent(reply::setLookup);
                        yield result.setDone(true);
                    }
                    case SWEEP -> result.setSweep(ErasureQueue.answer(tx, archiveRequest.getSweep()));
                    case MAY_WRITE ->
                        result.setDone(ErasureQueue.hasNoSweepBegunSince(tx, archiveRequest.getMayWrite()));
                    case CHECKED_HOME -> {
                        ArchiveCatalog.noteChecked(tx, archiveRequest.getCheckedHome());
                        yield result.setDone(true);
                    }
                    case ORIGIN_OF -> {
                        IndexOrigin origin = Tables.INDEX_ORIGINS.get(tx, archiveRequest.getOriginOf());
                        yield origin == null ? result.setDone(false) : result.setOrigin(origin);
                    }
                    case LIST_BATCHES -> result.setBatches(Provenance.batches(tx, archiveRequest.getListBatches()));
                    case LIST_ERASURES ->
                        result.setErasures(ErasureQueue.remembered(tx, archiveRequest.getListErasures()));
                    case LIST_SUMMARIES ->
                        result.setSummaries(FileSummaries.page(tx, archiveRequest.getListSummaries()));
                    case RESTORE -> result.setDone(ArchivedOrderEvents.restore(tx, archiveRequest.getRestore()));
                    case KIND_NOT_SET -> throw new IllegalArgumentException("a chore that this version doesn't know");
                });
    }

    private Gathered.Builder gather(Transaction tx, Gather request) {
        OptionalLong sweptAgoMillis = SweepPlace.tooSoonAfter(tx, request);
        if (sweptAgoMillis.isPresent()) {
            return Gathered.newBuilder().setSweptAgoMillis(sweptAgoMillis.getAsLong());
        }
        ByteString from = SweepPlace.startOf(tx, request);
        Gathered.Builder gathered = Gathered.newBuilder()
                .setEdition(ArchiveCatalog.edition(tx))
                .setArchive(Tables.CATALOG.get(tx).getArchive())
                .setErasures(ErasureQueue.mark(tx))
                .setSlice(ArchiveCatalog.sliceOf(tx, from));
        ByteString end = OrderKeys.startOf(tx.range().end());
        ByteString to =
                Collections.min(List.of(end, gathered.getSlice().getTo(), ScanSteps.endOf(tx, from)), Bytes::compare);
        gathered.setNext(to.equals(end) ? ByteString.EMPTY : to);

        long dueMillis = tx.wallMillis() - request.getAgeMillis();
        Horizon horizon = Horizon.of(tx.endsOfRuns(Tables.ORDERS), dueMillis, request.getPeriodMillis());
        long ageMillis = tx.wallMillis() - horizon.throughMillis();
        if (request.getPeriodMillis() > 0) {
            gathered.setNextSweepInMillis(horizon.nextMillis() - dueMillis);
        }

        var work = new Object() {
            int rows;
            int bytes;
        };
        List<OrderRef> halfErased = new ArrayList<>();
        BiPredicate<ByteString, OrderRow> visitor = (key, row) -> {
            if (++work.rows > MOST_ROWS || work.bytes > MOST_BYTES) {
                gathered.setNext(key);
                return false;
            }
            OrderRef order = new OrderRef(key);
            if (!ClientKeys.isAsOldAs(tx, order, row, ageMillis) || !mayLeave(tx, key, row)) {
                return true;
            }
            if (isHalfErased(tx, order, row)) {
                halfErased.add(order);
            } else {
                gathered.addCopies(
                        Copy.newBuilder().setKey(key).setRow(row.toByteString()).setVersion(row.getVersion()));
                work.bytes += row.getSerializedSize();
            }
            return true;
        };
        tx.readingBetween(Long.MIN_VALUE, latestDueMillis(tx, horizon), () -> {
            tx.scan(Tables.ORDERS, from, to, visitor);
            return gathered;
        });
        halfErased.forEach(order -> PersonalData.erase(StoredOrder.get(tx, order)));
        Provenance.noteGathered(tx, gathered);
        if (gathered.getNext().isEmpty() && gathered.getCopiesCount() == 0) {
            SweepPlace.noteEnd(tx);
        }
        return gathered;
    }

    /**
     * A recovery has found the note of a later order's erasure, and none of this one's. The archive's sweep would erase its copy with no
     * note and no event, so it is erased here, and leaves with the next sweep.
     */
    private static boolean isHalfErased(Transaction tx, OrderRef order, OrderRow row) {
        return tx.timeline() > 0 && !row.getErased() && ErasedCustomers.covers(tx, order);
    }

    /** Sealed files of later orders are not read. An order that a wrong clock has dated in the future is due by its key's age, whatever its time. */
    private static long latestDueMillis(Transaction tx, Horizon horizon) {
        boolean anyIsAhead = Stamps.millis(Backlogs.lastStamp(tx)) > tx.wallMillis() + CLOCK_ERROR.toMillis();
        return anyIsAhead ? Long.MAX_VALUE : horizon.throughMillis();
    }

    /** Whether it may read many old rows, which the loop must not wait for. */
    public static boolean readsOldRows(ArchiveRequest request) {
        return request.hasGather() || request.hasRelease();
    }

    /** An order that recovery has yet to decide may lack changes, and only the nodes can withhold it. */
    private static boolean mayLeave(Transaction tx, ByteString key, OrderRow row) {
        return StoredOrder.isFinished(key, row)
                && !UndecidedOrders.has(tx, new OrderRef(key))
                && !awaitsReference(tx, key, row);
    }

    /** News that has failed has no dead letter yet. A recovery drops it, and reads the providers' records only into orders on the nodes. */
    private static boolean awaitsReference(Transaction tx, ByteString key, OrderRow row) {
        return row.getPaymentReference().isEmpty() && tx.isRetrying(key, NEWS_OF_A_HOLD);
    }

    /** The only place where an order is deleted. One that has changed since it was copied stays, and hides its copy. */
    private static void release(Transaction tx, Copies shelved) {
        for (Copy copy : shelved.getCopiesList()) {
            OrderRow row = Tables.ORDERS.get(tx, copy.getKey());
            boolean inSlot = tx.getIfInSlot(StoredOrder.layout(), tx.subject(copy.getKey())) != null;
            // Neither a dead letter nor the wish for a refund or a shipment changes the version.
            if (row != null && row.getVersion() == copy.getVersion() && mayLeave(tx, copy.getKey(), row) && !inSlot) {
                Tables.ORDERS.delete(tx, copy.getKey());
                Provenance.noteReleased(tx, copy, shelved.getEdition());
                ArchiveCatalog.noteStampLead(tx, row.getStampAheadMillis());
                ClientKeys.retire(tx, new OrderRef(copy.getKey()), row);
            }
        }
        ArchiveCatalog.noteUsualAge(tx, shelved.getUsualAgeMillis());
        if (shelved.hasNext()) {
            SweepPlace.note(tx, shelved.getNext());
        }
    }
}
