package larkspur.intake.storefront;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.intake.archive.ArchiveLookups;
import larkspur.intake.orders.HistoryEntries;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.OrderLayout;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.Stamps;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.WaitLists;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.OrderSearch;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.StampLead;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/**
 * Finds orders by their stamp or their time of acceptance, by walking their keys. Sealed files skip the rows of other minutes. Each step covers the
 * same range of keys on the nodes and in the archive, as of one transaction, and so an order that moves between the two is found once.
 */
public final class OrderSearches {
    /** A step runs between two customers' requests, and so many rows take a millisecond or two. */
    private static final int MOST_ROWS = 2048;

    /** More than so many ordinary orders have. */
    private static final int MOST_BYTES = 2 << 20;

    private OrderSearches() {}

    public static Reply.Builder step(Transaction tx, OrderSearch search) {
        ByteString end =
                OrderKeys.startOf(Math.min(search.getEndBucket(), tx.range().end()));
        Reply.Builder reply = Reply.newBuilder().setSearchedTo(end).setMayBeLost(search.hasStamp());
        List<StoredOrder> found = new ArrayList<>();
        List<ByteString> passedOver = new ArrayList<>();
        PageRoom room = new PageRoom(search.getLimit());
        var work = new Object() {
            int rows;
            int bytes;
        };
        BiPredicate<ByteString, ByteString> visitor = (key, row) -> {
            boolean goesOn = ++work.rows <= MOST_ROWS && work.bytes <= MOST_BYTES;
            work.bytes += row.size();
            if (goesOn && mayMatch(search, new OrderRef(key).stamp())) {
                StoredOrder order = StoredOrder.scanned(tx, key, row);
                if (isInTime(search, key, order.state().stampAheadMillis)
                        && (!search.hasChanged() || hasChanged(search, key, order.state()))) {
                    goesOn = room.takes(order) && found.add(order);
                } else if (ArchiveLookups.reach(tx, order.ref().stamp())) {
                    passedOver.add(key);
                }
            }
            if (!goesOn) {
                reply.setSearchedTo(key);
            }
            return goesOn;
        };
        long firstMillis = search.hasStamp()
                ? Stamps.millis(search.getStamp())
                : search.getSpan().getFrom();
        long lastMillis = search.hasStamp() ? firstMillis : search.getSpan().getBefore() - 1;
        tx.readingBetween(firstMillis, lastMillis, () -> {
            tx.scan(OrderLayout.ROWS, search.getFrom(), end, visitor);
            return found;
        });
        OrderPage.Builder page = reply.getOrdersBuilder();
        found.forEach(order -> page.addOrders(order.show()));
        long firstStamp = search.hasStamp()
                ? search.getStamp()
                : Stamps.firstAt(search.getSpan().getFrom());
        return ArchiveLookups.reach(tx, firstStamp)
                ? reply.setLookup(
                        ArchiveLookups.lookup(tx, search.getFrom(), reply.getSearchedTo(), search.getLimit())
                                .toBuilder()
                                .addAllOnNodes(passedOver))
                : reply;
    }

    /** Whether the archived order with this key is worth reading. */
    public static boolean mayMatch(OrderSearch search, StampLead lead, ByteString key) {
        long stamp = new OrderRef(key).stamp();
        return mayMatch(search, stamp)
                && (search.hasStamp()
                        || stamp <= lead.getUnknownThrough()
                        || Stamps.millis(stamp) - lead.getMostMillis()
                                < search.getSpan().getBefore());
    }

    /** Takes a copy whose key {@linkplain #mayMatch(OrderSearch, StampLead, ByteString) may match}. */
    public static boolean matches(OrderSearch search, Copy copy) {
        return isInTime(
                        search,
                        copy.getKey(),
                        Bytes.decode(OrderRow.parser(), copy.getRow()).getStampAheadMillis())
                && (!search.hasChanged() || hasChanged(search, copy.getKey(), StoredOrder.stateOf(copy)));
    }

    /** Whether any time that the order shows is in the span. */
    private static boolean hasChanged(OrderSearch search, ByteString key, OrderState order) {
        long acceptedAt = StoredOrder.acceptedAt(new OrderRef(key), order.stampAheadMillis);
        return Stream.of(
                        Stream.of(acceptedAt),
                        Arrays.stream(order.history).mapToObj(entry -> HistoryEntries.wallMillisOf(entry, acceptedAt)),
                        order.refunds.stream()
                                .flatMap(refund -> Stream.of(refund.getRequestedAt(), refund.getSettledAt())),
                        order.shipments.stream().map(Shipment::getAddedAt),
                        WaitLists.shown(order.waits).stream()
                                .map(wait -> wait.getEnd().getAt()))
                .flatMap(times -> times)
                .anyMatch(time -> time != 0
                        && search.getChanged().getFrom() <= time
                        && time < search.getChanged().getBefore());
    }

    /** Completes a step with what the archive has before the key {@code end}, which is no later than the shard got. */
    public static Reply complete(OrderSearch search, Reply step, List<Copy> archived, ByteString end) {
        SortedMap<ByteString, Order> orders = merged(step, archived);
        Reply.Builder reply = Reply.newBuilder().setSearchedTo(end).setMayBeLost(step.getMayBeLost());
        OrderPage.Builder page = reply.getOrdersBuilder();
        PageRoom room = new PageRoom(search.getLimit());
        for (Map.Entry<ByteString, Order> order : orders.headMap(end).entrySet()) {
            if (!room.takes(order.getValue())) {
                return reply.setSearchedTo(order.getKey()).build();
            }
            page.addOrders(order.getValue());
        }
        return reply.build();
    }

    /** A reply's page and the copies that its lookup has found, by key. */
    public static SortedMap<ByteString, Order> merged(Reply reply, List<Copy> archived) {
        SortedMap<ByteString, Order> orders = new TreeMap<>(Bytes::compare);
        archived.forEach(copy -> orders.put(
                copy.getKey(), StoredOrder.view(copy, reply.getLookup().getVersionRange())));
        for (ByteString key : reply.getLookup().getOnNodesList()) {
            orders.remove(key);
        }
        // Second, since an order that is on the nodes is at least as new as its copy.
        for (Order order : reply.getOrders().getOrdersList()) {
            orders.put(
                    OrderRef.parse(order.getCustomer(), order.getId())
                            .orElseThrow()
                            .key(),
                    order);
        }
        return orders;
    }

    /** Whose share of the node a step counts against. No customer's id has a control character. */
    static String readerOf(OrderSearch search) {
        return "\0" + bucketOf(search.getFrom());
    }

    public static int bucketOf(ByteString position) {
        return new OrderRef(position).bucket();
    }

    /** A stamp is never behind its order's time of acceptance. It is ahead of it after the clock has been set back. */
    private static boolean mayMatch(OrderSearch search, long stamp) {
        return search.hasStamp()
                ? stamp == search.getStamp()
                : Stamps.millis(stamp) >= search.getSpan().getFrom();
    }

    private static boolean isInTime(OrderSearch search, ByteString key, long stampAheadMillis) {
        long acceptedAt = StoredOrder.acceptedAt(new OrderRef(key), stampAheadMillis);
        return search.hasStamp()
                || (search.getSpan().getFrom() <= acceptedAt
                        && acceptedAt < search.getSpan().getBefore());
    }
}
