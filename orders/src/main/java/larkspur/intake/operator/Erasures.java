package larkspur.intake.operator;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import larkspur.events.OrderRef;
import larkspur.intake.archive.ArchiveLookups;
import larkspur.intake.archive.ArchivedOrderEvents;
import larkspur.intake.archive.ErasureQueue;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.changes.ErasureNotes;
import larkspur.intake.changes.PersonalData;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.LostOrders;
import larkspur.intake.saga.StockChecks;
import larkspur.intake.storefront.PageRoom;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.ErasureStep;
import larkspur.intake.v1.ErasureStep.Stage;
import larkspur.intake.v1.ErasureStepOrBuilder;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Restore;
import larkspur.intake.v1.Verb;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Erases a customer in short steps, each of which takes one page of orders. An archived order comes back to the nodes to be erased, and
 * its row then hides the archive's copy, so no read needs to know of erasures.
 *
 * <p>The archive is walked last. So an order that leaves the nodes meanwhile is met there, and one that comes back still has its copy there.
 */
public final class Erasures {
    /** A step runs between two customers' requests. */
    private static final int ORDERS_IN_A_STEP = 100;

    private Erasures() {}

    public static Reply.Builder answer(Transaction tx, Request request, boolean hasArchive) {
        if (hasArchive && LostOrders.awaitSearch(tx)) {
            return Refusals.of(Refusal.ARCHIVE_UNAVAILABLE);
        }
        ErasureStep.Builder step = request.getErase().toBuilder();
        if (step.getStage() == Stage.BEGIN) {
            enter(Stage.CHECK, step.setThroughStamp(Backlogs.lastStamp(tx)).setBeganIn(tx.timeline()));
        } else if (step.hasBeganIn() && step.getBeganIn() != tx.timeline()) {
            // A restore may have undone the earlier steps.
            return Refusals.of(Refusal.NOT_RECONCILED);
        }
        if (step.getStage() == Stage.CHECK) {
            ErasureStep before = step.build();
            List<StoredOrder> orders = nextPage(tx, step, Stage.ERASE_ON_NODES);
            Optional<Refusal> refusal = orders.stream()
                    .flatMap(order -> PersonalData.whyStillNeeded(order).stream())
                    .findFirst();
            if (refusal.isPresent()) {
                return Refusals.of(refusal.get());
            }
            if (orders.stream().anyMatch(StockChecks::isUnderWay)) {
                return Reply.newBuilder().setErasing(before);
            }
            // A step that checks erases nothing, so it can be sent again after a lost answer.
            return Reply.newBuilder().setErasing(step);
        }
        if (step.getStage() == Stage.ERASE_ON_NODES) {
            nextPage(tx, step, Stage.ERASE_ARCHIVED).forEach(PersonalData::erase);
        }
        if (step.getStage() == Stage.ERASE_ARCHIVED) {
            eraseArchived(tx, step);
        }
        // A scan misses its own transaction's rows, so the notes take a step of their own.
        if (request.getErase().getStage() == Stage.AWAIT_NOTES) {
            ErasureNotes.firstAwaited(tx, step.getCustomer(), step.getFrom())
                    .ifPresentOrElse(step::setFrom, () -> step.setStage(Stage.DONE));
        }
        Reply.Builder reply = Reply.newBuilder().setErasing(step);
        if (step.getStage() == Stage.ERASE_ARCHIVED) {
            reply.setLookup(ArchiveLookups.lookup(
                    tx, step.getFrom(), Bytes.after(OrderRef.prefixOf(step.getCustomer())), ORDERS_IN_A_STEP));
        } else if (step.getStage() == Stage.DONE) {
            record(tx, step, request);
        }
        return reply;
    }

    /** Moves the step past the orders that it returns. */
    private static List<StoredOrder> nextPage(Transaction tx, ErasureStep.Builder step, Stage afterLastPage) {
        PageRoom room = new PageRoom(ORDERS_IN_A_STEP);
        List<StoredOrder> orders = StoredOrder.newest(tx, step.getCustomer(), step.getFrom(), room::takes);
        step.setHasOrders(step.getHasOrders() || !orders.isEmpty());
        if (room.hasOverflowed()) {
            step.setFrom(Bytes.next(orders.getLast().ref().key()));
        } else {
            enter(afterLastPage, step);
        }
        return orders;
    }

    /** A step that has not read the archive has edition 0, as an empty archive does. */
    private static void eraseArchived(Transaction tx, ErasureStep.Builder step) {
        // Whatever has been archived since the look-up was on the nodes before it, and is erased.
        boolean ended = step.getArchivedCount() == 0
                && (step.hasTimeline()
                        || step.getEdition() == Tables.CATALOG.get(tx).getEdition());
        for (Copy copy : step.getArchivedList()) {
            if (!PersonalData.isClean(copy.getRow()) && !recallAndErase(tx, step, copy)) {
                break;
            }
            step.setFrom(Bytes.next(copy.getKey())).setHasOrders(true);
        }
        step.clearEdition().clearTimeline().clearArchived();
        if (step.getHasOrders()) {
            keepPlace(tx, step, ended);
        }
        if (ended) {
            if (step.getHasOrders()) {
                ErasureQueue.add(tx, newestOf(step));
            }
            enter(Stage.AWAIT_NOTES, step);
        }
    }

    /** Once a repeat has reached the orders that an earlier try began with, it goes on where that ended. So impatient callers get through too. */
    private static void keepPlace(Transaction tx, ErasureStep.Builder step, boolean ended) {
        ByteString customer = OrderRef.prefixOf(step.getCustomer());
        ErasureStep earlier = Tables.BEGUN_ERASURES.get(tx, customer);
        if (ended) {
            if (earlier != null) {
                Tables.BEGUN_ERASURES.delete(tx, customer);
            }
            return;
        }
        if (earlier != null
                && earlier.getBeganIn() == tx.timeline()
                && Bytes.compare(step.getFrom(), earlier.getFrom()) < 0) {
            if (Bytes.compare(step.getFrom(), newestOf(earlier).key()) < 0) {
                return;
            }
            step.setFrom(earlier.getFrom());
        }
        Tables.BEGUN_ERASURES.put(tx, customer, step.build());
    }

    /** Returns false if the copy may be outdated, and must be read again. */
    private static boolean recallAndErase(Transaction tx, ErasureStep.Builder step, Copy copy) {
        Restore.Builder found =
                Restore.newBuilder().setEdition(step.getEdition()).setCopy(copy);
        if (step.hasTimeline()) {
            found.setTimeline(step.getTimeline());
        }
        ArchivedOrderEvents.recall(tx, found.build());
        Optional<StoredOrder> order = StoredOrder.find(tx, tx.subject(copy.getKey()));
        order.ifPresent(PersonalData::erase);
        return order.isPresent();
    }

    private static void record(Transaction tx, ErasureStep.Builder step, Request request) {
        OrderName.Builder customer = OrderName.newBuilder().setCustomer(step.getCustomer());
        ActionLog.record(
                tx,
                Action.newBuilder()
                        .setVerb(Verb.ERASE)
                        .setOrder(customer)
                        .setSequence(request.getAfterAction())
                        .setBy(request.getBy()));
    }

    private static void enter(Stage stage, ErasureStep.Builder step) {
        step.setStage(stage).setFrom(newestOf(step).key());
    }

    private static OrderRef newestOf(ErasureStepOrBuilder step) {
        return OrderRef.of(step.getCustomer(), step.getThroughStamp());
    }
}
