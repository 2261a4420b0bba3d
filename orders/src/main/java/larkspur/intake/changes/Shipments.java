package larkspur.intake.changes;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.events.OrderEvent.ShipmentNoteWanted;
import larkspur.events.OrderEvent.ShipmentNoted;
import larkspur.intake.keys.KeyedTry;
import larkspur.intake.keys.RefusalFence;
import larkspur.intake.orders.Authorship;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.spi.Transaction;

/**
 * The parcels of a confirmed order, in the order in which they were reported. One key adds one, and none ever changes.
 *
 * <p>Each is first committed as a wish, and is added only once the warehouse has a note of it, so that no restore can forget one that
 * was answered. An order has one such note under way at a time, so the warehouse also records their order.
 */
public final class Shipments {
    /** All their notes must fit into the answer to one look-up, so a shipment counts once for each of its notes. */
    public static final int MOST_PER_ORDER = 100;

    private Shipments() {}

    public static Reply.Builder answer(StoredOrder order, KeyedTry attempt) {
        Request whole = attempt.request();
        Shipment shipment = whole.getAddShipment().getShipment();
        return find(all(order.state()), shipment)
                .map(earlier -> repeat(order, earlier, shipment).setRepeated(!whole.getWished()))
                .orElseGet(() -> wish(order.tx(), order, attempt));
    }

    public static void noted(StoredOrder order, ShipmentNoted news) {
        List<Shipment> wishes = order.state().wishedShipments;
        List<String> notes = wishes.isEmpty() ? List.of() : ShipmentNotes.namesOf(wishes.getFirst());
        int index = notes.indexOf(news.note());
        if (index < 0) {
            return;
        }
        if (index + 1 < notes.size()) {
            ask(order, notes.get(index + 1));
            return;
        }
        order.change(state -> {
            state.shipments = plus(state.shipments, wishes.getFirst());
            state.wishedShipments = List.copyOf(wishes.subList(1, wishes.size()));
        });
        if (wishes.size() > 1) {
            askForFirstNote(order, wishes.get(1));
        }
    }

    /** Adds those that the warehouse has and the order lacks. Recovery has dropped any call, so the notes of the remaining wishes begin anew. */
    public static void recover(StoredOrder order, List<Shipment> atWarehouse) {
        for (Shipment found : atWarehouse) {
            if (order.status() == Status.CONFIRMED
                    && find(order.state().shipments, found).isEmpty()) {
                order.change(state -> state.shipments = plus(state.shipments, found));
            }
        }
        order.change(state -> state.wishedShipments = state.wishedShipments.stream()
                .filter(wish -> state.status == Status.CONFIRMED
                        && find(state.shipments, wish).isEmpty()
                        && LineCounts.refusal(
                                        order,
                                        state.shipments.stream().map(Shipment::getLinesList),
                                        wish.getLinesList())
                                .isEmpty())
                .toList());
        order.state().wishedShipments.stream().findFirst().ifPresent(wish -> askForFirstNote(order, wish));
    }

    private static Reply.Builder wish(Transaction tx, StoredOrder order, KeyedTry attempt) {
        Request request = attempt.request();
        Shipment shipment = request.getAddShipment().getShipment().toBuilder()
                .setAddedAt(LineCounts.now(tx))
                .build();
        if (order.status() != Status.CONFIRMED) {
            return Refusals.of(Refusal.NOT_CONFIRMED);
        }
        if (plus(all(order.state()), shipment).stream()
                        .mapToInt(ShipmentNotes::countFor)
                        .sum()
                > MOST_PER_ORDER) {
            return Refusals.of(Refusal.TOO_MANY_SHIPMENTS);
        }
        Optional<Reply.Builder> refusal = LineCounts.refusal(
                        order, all(order.state()).stream().map(Shipment::getLinesList), shipment.getLinesList())
                .or(() -> RefusalFence.challenge(tx, attempt));
        if (refusal.isPresent()) {
            return refusal.get();
        }
        order.change(state -> state.wishedShipments = plus(state.wishedShipments, shipment));
        if (order.state().wishedShipments.size() == 1) {
            askForFirstNote(order, shipment);
        }
        Authorship.record(order, Verb.SHIP, shipment.getTrackingNumber(), request.getBy());
        return Wishes.awaitNote(order);
    }

    private static Reply.Builder repeat(StoredOrder order, Shipment earlier, Shipment asked) {
        if (!earlier.getCarrier().equals(asked.getCarrier())
                || !earlier.getTrackingNumber().equals(asked.getTrackingNumber())
                || !earlier.getLinesList().equals(asked.getLinesList())) {
            return Refusals.of(Refusal.KEY_REUSED);
        }
        return order.state().wishedShipments.contains(earlier)
                ? Wishes.awaitNote(order)
                : Reply.newBuilder().setOrder(order.show());
    }

    private static void askForFirstNote(StoredOrder order, Shipment shipment) {
        ask(order, ShipmentNotes.namesOf(shipment).getFirst());
    }

    private static void ask(StoredOrder order, String note) {
        String series = ShipmentNotes.seriesOf(note, order.state().shipments.size());
        order.publish(new ShipmentNoteWanted(
                series,
                order.state().total,
                order.currency(),
                order.state().charge == Charge.CHARGED,
                ShipmentNotes.memoOf(order.state().wishedShipments.getFirst())));
    }

    private static Optional<Shipment> find(List<Shipment> shipments, Shipment sameKey) {
        return shipments.stream()
                .filter(each -> each.getKeyDigest() == sameKey.getKeyDigest())
                .findFirst();
    }

    private static List<Shipment> all(OrderState state) {
        return Stream.concat(state.shipments.stream(), state.wishedShipments.stream())
                .toList();
    }

    private static List<Shipment> plus(List<Shipment> shipments, Shipment last) {
        return Stream.concat(shipments.stream(), Stream.of(last)).toList();
    }
}
