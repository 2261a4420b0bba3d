package larkspur.api;

import static larkspur.events.JsonBuffer.fragment;
import static larkspur.intake.orders.HistoryEntries.outcomeOf;
import static larkspur.intake.orders.HistoryEntries.stepOf;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.events.BasketJson;
import larkspur.events.JsonBuffer;
import larkspur.events.LinesJson;
import larkspur.events.Steps;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.changes.OwedRefunds;
import larkspur.intake.changes.Refunds;
import larkspur.intake.orders.Baskets;
import larkspur.intake.orders.HistoryEntries;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.HistoryEntry.Outcome;
import larkspur.intake.v1.Hold;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderAction;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.PendingChange;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.intake.v1.Wait;
import larkspur.platform.Durations;

/** Writes orders. Every request of a shopper ends here, so the text between the values is encoded only once. For one thread. */
final class OrderJson {
    private static final byte[] ID = fragment("{'id':");
    private static final byte[] CUSTOMER = fragment(",'customer':");
    private static final byte[] VERSION = fragment(",'version':");
    private static final Words<Status> STATUS = new Words<>(Status.class, ",'status':");
    private static final Words<Step> STEP = new Words<>(Step.class, ",'step':");
    private static final byte[] REPLAYS = fragment(",'replays':");
    private static final byte[] RECORDED_REPLAYS = fragment(",'replays':null,'recorded_replays':");
    private static final byte[] UNKNOWN_ATTEMPT = fragment(",'attempt':null");
    private static final byte[] ATTEMPT = fragment(",'attempt':");
    private static final byte[] NEXT_ATTEMPT_AT = fragment(",'next_attempt_at':");
    private static final Words<Reason> REASON = new Words<>(Reason.class, ",'reason':");
    private static final Words<Hold> HOLD = new Words<>(Hold.class, ",'hold':");
    private static final Words<Charge> CHARGE = new Words<>(Charge.class, ",'charge':");
    private static final byte[] PAYMENT_REFERENCE = fragment(",'payment_reference':");
    private static final byte[] DECLINE_CODE = fragment(",'decline_code':");
    private static final byte[] TRACKING_NUMBER = fragment(",'tracking_number':");
    private static final byte[] AWAITS_DISPATCH = fragment(",'awaits_dispatch':true");
    private static final byte[] TOTAL = fragment(",'total':");
    private static final byte[] ORIGINAL_TOTAL = fragment(",'original_total':");
    private static final byte[] CURRENCY = fragment(",'currency':");
    private static final byte[] ACCEPTED_AT = fragment(",'accepted_at':");
    private static final byte[] LINES = fragment(",'lines':");
    private static final byte[] SHIP_TO = fragment(",'ship_to':");
    private static final byte[] SHIPMENTS = fragment(",'shipments':[");
    private static final byte[] CARRIER = fragment("{'carrier':");
    private static final byte[] NO_REFUNDS = fragment(",'amount_refunded':0,'refunds':[]");
    private static final byte[] AMOUNT_REFUNDED = fragment(",'amount_refunded':");
    private static final byte[] REFUNDS = fragment(",'refunds':[");
    private static final byte[] OWED_REFUNDS = fragment(",'owed_refunds':[");
    private static final byte[] NEXT_OWED = fragment("},");
    private static final byte[] END_OF_OWED = fragment("}]");
    private static final byte[] AMOUNT = fragment(",'amount':");
    private static final Words<Refund.Status> REFUND_STATUS = new Words<>(Refund.Status.class, ",'status':");
    private static final byte[] REQUESTED_AT = fragment(",'requested_at':");
    private static final byte[] SETTLED_AT = fragment(",'settled_at':");
    private static final byte[] PROVIDER_REFERENCE = fragment(",'provider_reference':");
    private static final byte[] REFUND_REASON = fragment(",'reason':");
    private static final byte[] METADATA = fragment(",'metadata':");
    private static final byte[] ADDED_AT = fragment(",'added_at':");
    private static final byte[] PENDING_CHANGES = fragment(",'pending_changes':[");
    private static final Words<PendingChange.Kind> KIND = new Words<>(PendingChange.Kind.class, "{'kind':");
    private static final byte[] RETRY_OF = fragment(",'retry_of':[");
    private static final byte[] REFUND = fragment(",'refund':");
    private static final byte[] SHIPMENT = fragment(",'shipment':");
    private static final byte[] ACTIONS = fragment(",'actions':[");
    private static final Words<Verb> VERB = new Words<>(Verb.class, "{'verb':", ",'at':");
    private static final byte[] BY = fragment(",'by':");
    private static final byte[] SUBJECT = fragment(",'subject':");
    private static final byte[] WAITS = fragment(",'waits':[");
    private static final byte[] WAIT = fragment(",'wait':");
    private static final byte[] NAME = fragment("{'name':");
    private static final byte[] BEFORE = fragment(",'before':");
    private static final byte[] TIMEOUT = fragment(",'timeout':");
    private static final byte[] THEN = fragment(",'then':");
    private static final byte[] UNTIL = fragment(",'until':");
    private static final byte[] ENDED_AT = fragment(",'ended_at':");
    private static final byte[] NOTE = fragment(",'note':");
    private static final Words<Wait.State> WAIT_STATE = new Words<>(Wait.State.class, ",'state':");
    private static final Words<Wait.Need> NEEDS = new Words<>(Wait.Need.class, ",'needs':");
    private static final byte[] TRIES_LEFT = fragment(",'tries_left':");
    private static final byte[] HISTORY = fragment(",'history':[");
    /** By step, each entry up to its time. */
    private static final List<Words<Outcome>> ENTRIES = IntStream.rangeClosed(0, Step.DONE_VALUE)
            .mapToObj(step -> new Words<>(
                    Outcome.class, "{'step':'" + Json.name(Step.forNumber(step)) + "','outcome':", ",'at':"))
            .toList();

    private static final byte[] END_OF_ORDER = fragment("]}");
    private static final byte[] ORDERS = fragment("{'orders':[");
    private static final byte[] NEXT_CURSOR = fragment("],'next_cursor':");

    private static final byte[] END_OF_PAGE = fragment("}\n");

    private final JsonBuffer json = new JsonBuffer();
    private final Times times = new Times();
    private final BasketJson basket = new BasketJson(json);

    @SuppressWarnings("UnusedVariable") // The compiler would drop reads whose values are stored nowhere.
    private long fetched;

    private boolean showsPrivate = true;

    /** It leaves out the private metadata, and who has changed the order. */
    static OrderJson forCustomers() {
        OrderJson writer = new OrderJson();
        writer.showsPrivate = false;
        return writer;
    }

    /** The result is valid until the next call. */
    JsonBuffer of(Order order) {
        json.clear();
        order(order);
        return json.raw('\n');
    }

    /** What a change has led to, for a caller who may not read the order. */
    JsonBuffer statusOf(Order order) {
        json.clear().raw(ID).string(order.getId());
        json.raw(CUSTOMER).string(order.getCustomer());
        json.raw(VERSION).number(order.getVersion());
        return json.raw(STATUS.of(order.getStatus())).raw(END_OF_PAGE);
    }

    JsonBuffer of(Refund refund) {
        json.clear();
        refund(refund);
        return json.raw('\n');
    }

    JsonBuffer of(OrderPage page) {
        json.clear().raw(ORDERS);
        for (int i = 0; i < page.getOrdersCount(); i++) {
            json.beforeEntry(i);
            order(page.getOrders(i));
        }
        return json.raw(NEXT_CURSOR).stringOrNull(page.getNextCursor()).raw(END_OF_PAGE);
    }

    private void order(Order order) {
        fetched = prefetch(order);
        basket.read(basketOf(order));
        json.raw(ID).string(order.getId());
        json.raw(CUSTOMER).string(order.getCustomer());
        json.raw(VERSION).number(order.getVersion());
        json.raw(STATUS.of(order.getStatus())).raw(STEP.of(order.getStep()));
        json.raw(order.getMayLackReplays() ? RECORDED_REPLAYS : REPLAYS).number(order.getReplays());
        if (order.getMayLackReplays() && order.getAttempt() == 0) {
            json.raw(UNKNOWN_ATTEMPT);
        } else {
            json.raw(ATTEMPT).number(order.getAttempt());
        }
        times.write(json.raw(NEXT_ATTEMPT_AT), order.getNextAttemptAt());
        json.raw(REASON.of(order.getReason())).raw(HOLD.of(order.getHold())).raw(CHARGE.of(order.getCharge()));
        json.raw(PAYMENT_REFERENCE).stringOrNull(order.getPaymentReference());
        json.raw(DECLINE_CODE).stringOrNull(order.getDeclineCode());
        LinesJson.shortField(json, order.getShortLines());
        json.raw(TRACKING_NUMBER).stringOrNull(order.getTrackingNumber());
        if (order.getAwaitsDispatch()) {
            json.raw(AWAITS_DISPATCH);
        }
        json.raw(TOTAL).number(order.getTotal());
        if (order.hasAmendment()) {
            json.raw(ORIGINAL_TOTAL).number(order.getAmendment().getOriginalTotal());
        }
        json.raw(CURRENCY);
        basket.currency();
        times.write(json.raw(ACCEPTED_AT), order.getAcceptedAt());
        json.raw(LINES);
        basket.lines(true);
        basket.adjustmentsField();
        basket.metadataField();
        basket.referenceField();
        if (showsPrivate) {
            basket.privateMetadataField();
        }
        json.raw(SHIP_TO);
        basket.address();
        shipments(order.getShipmentsList());
        refunds(order.getRefundsList());
        owed(order);
        if (order.getWaitsCount() > 0) {
            waits(order.getWaitsList());
        }
        if (order.getPendingChangesCount() > 0) {
            pendingChanges(order.getPendingChangesList());
        }
        if (showsPrivate && order.getActionsCount() > 0) {
            actions(order.getActionsList());
        }
        history(order);
    }

    private void actions(List<OrderAction> actions) {
        json.raw(ACTIONS);
        for (int i = 0; i < actions.size(); i++) {
            OrderAction action = actions.get(i);
            times.write(json.beforeEntry(i).raw(VERB.of(action.getVerb())), action.getAt());
            json.raw(BY).string(action.getBy());
            json.raw(SUBJECT).stringOrNull(action.getSubject()).raw('}');
        }
        json.raw(']');
    }

    /** A reply has left the CPU's cache while it waited for a majority. These reads don't wait for each other, as those of the writing would. */
    private static long prefetch(Order order) {
        ByteString encoded = order.getBasket();
        return (order.getHistoryCount() == 0 ? 0 : order.getHistory(0))
                + order.getId().length()
                + order.getCustomer().length()
                + order.getPaymentReference().length()
                + order.getTrackingNumber().length()
                + (encoded.isEmpty() ? 0 : encoded.byteAt(0) + encoded.byteAt(encoded.size() - 1));
    }

    private void shipments(List<Shipment> shipments) {
        json.raw(SHIPMENTS);
        for (int i = 0; i < shipments.size(); i++) {
            json.beforeEntry(i);
            shipment(shipments.get(i));
        }
        json.raw(']');
    }

    private void shipment(Shipment shipment) {
        json.raw(CARRIER).string(shipment.getCarrier());
        json.raw(TRACKING_NUMBER).string(shipment.getTrackingNumber());
        LinesJson.linesField(json, shipment.getLinesList());
        if (shipment.getAddedAt() != 0) {
            times.write(json.raw(ADDED_AT), shipment.getAddedAt());
        }
        json.raw('}');
    }

    private void waits(List<Wait> waits) {
        json.raw(WAITS);
        for (int i = 0; i < waits.size(); i++) {
            Wait wait = waits.get(i);
            WaitTerms terms = wait.getTerms();
            json.beforeEntry(i).raw(NAME).string(terms.getName());
            json.raw(BEFORE).string(Steps.waitsAt(terms.getBefore()));
            json.raw(TIMEOUT).string(Durations.text(Duration.ofMillis(terms.getTimeoutMillis())));
            json.raw(THEN).string(terms.getPassesAtTimeout() ? "pass" : "cancel");
            if (wait.getNeeds() != Wait.Need.NOTHING) {
                json.raw(NEEDS.of(wait.getNeeds())).raw(TRIES_LEFT).number(wait.getTriesLeft());
                json.raw(DECLINE_CODE).stringOrNull(wait.getDeclineCode());
            }
            times.write(json.raw(WAIT_STATE.of(wait.getState())).raw(UNTIL), wait.getUntil());
            times.write(json.raw(ENDED_AT), wait.getEnd().getAt());
            String by = wait.getEnd().getBy();
            // A shopper learns no name, which follows the colon.
            json.raw(BY).stringOrNull(showsPrivate ? by : by.split(":", 2)[0]);
            json.raw(NOTE).stringOrNull(wait.getEnd().getNote()).raw('}');
        }
        json.raw(']');
    }

    private void pendingChanges(List<PendingChange> changes) {
        json.raw(PENDING_CHANGES);
        for (int i = 0; i < changes.size(); i++) {
            PendingChange change = changes.get(i);
            json.beforeEntry(i).raw(KIND.of(change.getKind()));
            if (!change.getRefund().isEmpty()) {
                json.raw(REFUND).string(change.getRefund());
            }
            if (!change.getWait().isEmpty()) {
                json.raw(WAIT).string(change.getWait());
            }
            if (change.hasShipment()) {
                json.raw(SHIPMENT);
                shipment(change.getShipment());
            }
            json.raw('}');
        }
        json.raw(']');
    }

    private void refunds(List<Refund> refunds) {
        if (refunds.isEmpty()) {
            json.raw(NO_REFUNDS);
            return;
        }
        json.raw(AMOUNT_REFUNDED).number(Refunds.paid(refunds)).raw(REFUNDS);
        for (int i = 0; i < refunds.size(); i++) {
            json.beforeEntry(i);
            refund(refunds.get(i));
        }
        json.raw(']');
    }

    private static ByteString basketOf(Order order) {
        return order.hasAmendment() ? Baskets.amended(order.getBasket(), order.getAmendment()) : order.getBasket();
    }

    private void owed(Order order) {
        Map<String, Long> owed = order.getRefundsCount() == 0
                ? Map.of()
                : OwedRefunds.of(order.getRefundsList(), order.getTotal(), () -> basketOf(order));
        byte[] opening = OWED_REFUNDS;
        for (Map.Entry<String, Long> debt : owed.entrySet()) {
            json.raw(opening).raw(ID).string(debt.getKey()).raw(AMOUNT).number(debt.getValue());
            opening = NEXT_OWED;
        }
        if (!owed.isEmpty()) {
            json.raw(END_OF_OWED);
        }
    }

    private void refund(Refund refund) {
        json.raw(ID).string(refund.getId()).raw(AMOUNT).number(refund.getAmount());
        LinesJson.linesField(json.raw(REFUND_STATUS.of(refund.getStatus())), refund.getLinesList());
        times.write(json.raw(REQUESTED_AT), refund.getRequestedAt());
        times.write(json.raw(SETTLED_AT), refund.getSettledAt());
        json.raw(PROVIDER_REFERENCE).stringOrNull(refund.getProviderReference());
        json.raw(REFUND_REASON).stringOrNull(refund.getReason());
        if (refund.hasRetryOf()) {
            json.raw(RETRY_OF);
            for (int i = 0; i < refund.getRetryOf().getIdsCount(); i++) {
                (i == 0 ? json : json.raw(',')).string(refund.getRetryOf().getIds(i));
            }
            json.raw(']');
        }
        if (!refund.getMetadata().isEmpty()) {
            json.raw(METADATA).raw(refund.getMetadata().toByteArray());
        }
        json.raw('}');
    }

    private void history(Order order) {
        json.raw(HISTORY);
        for (int i = 0; i < order.getHistoryCount(); i++) {
            long entry = order.getHistory(i);
            json.beforeEntry(i).raw(ENTRIES.get(stepOf(entry)).of(outcomeOf(entry)));
            times.write(json, HistoryEntries.wallMillisOf(entry, order.getAcceptedAt()));
            json.raw('}');
        }
        json.raw(END_OF_ORDER);
    }

    /** A field with each of its values. */
    private static final class Words<E extends Enum<E>> {
        private final byte[][] byOrdinal;

        Words(Class<E> type, String before) {
            this(type, before, "");
        }

        Words(Class<E> type, String before, String after) {
            byOrdinal = Stream.of(type.getEnumConstants())
                    .map(constant -> constant == Reason.NO_REASON ? "null" : "'" + Json.name(constant) + "'")
                    .map(value -> fragment(before + value + after))
                    .toArray(byte[][]::new);
        }

        @SuppressWarnings("EnumOrdinal")
        byte[] of(E constant) {
            return byOrdinal[constant.ordinal()];
        }
    }
}
