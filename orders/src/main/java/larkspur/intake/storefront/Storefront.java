package larkspur.intake.storefront;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import larkspur.events.Gates;
import larkspur.events.OrderEvent.OrderPlaced;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Claim;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.archive.ArchiveLookups;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.backlog.LimitAudit;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.feed.Partitioning;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.keys.DatedKeys;
import larkspur.intake.keys.KeyedTry;
import larkspur.intake.keys.RefusalFence;
import larkspur.intake.orders.Baskets;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.orders.Overdue;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.Stamps;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.UndecidedOrders;
import larkspur.intake.recovery.Withholding;
import larkspur.intake.saga.StockChecks;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.ListOrders;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.OrderPage;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.ReadOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.waits.Waits;
import larkspur.platform.ReadRate;
import larkspur.spi.Bytes;
import larkspur.spi.Transaction;

/** What a storefront asks: to place an order, read one, or list a customer's. */
public final class Storefront {
    /** An upper bound on an order's size without its basket: its fields, its name, the providers' texts and the longest history. */
    private static final int MOST_BYTES_BESIDE_BASKET = 2560;

    private final Backlogs backlogs;
    private final IntPredicate shortOfDisk;
    private final IntFunction<FeedMode> feed;
    private final StockChecks checks;
    private final PackedBasket baskets = new PackedBasket();

    public Storefront(Backlogs backlogs, IntPredicate shortOfDisk, IntFunction<FeedMode> feed, StockChecks checks) {
        this.checks = checks;
        this.backlogs = backlogs;
        this.shortOfDisk = shortOfDisk;
        this.feed = feed;
    }

    public Reply.Builder place(Transaction tx, Request whole, boolean hasArchive) {
        PlaceOrder request = whole.getPlace();
        ClientKeys.Key key = ClientKeys.keyOf(request);
        if (UndecidedOrders.isUnchecked(tx, key.row())) {
            return Refusals.of(Refusal.NOT_RECONCILED);
        }
        // The key is looked up before any limit is checked, so that the retry of an accepted order is never refused.
        KeyRow used = ClientKeys.find(tx, key, request.getIdempotencyKey());
        if (used != null) {
            if (UndecidedOrders.mayChangeHands(tx, key.row())) {
                return Refusals.of(Refusal.NOT_RECONCILED);
            }
            if (!used.getContentLost() && used.getTokenDigest() != key.tokenDigest()) {
                return Refusals.of(Refusal.KEY_REUSED);
            }
            OrderRef earlier = OrderRef.of(request.getCustomer(), used.getStamp());
            return StoredOrder.find(tx, earlier)
                    .map(order -> repeat(request, order.show()))
                    .orElseGet(() -> lookUp(ArchiveLookups.lookup(tx, earlier).orElseThrow()));
        }
        if (request.getRepeatOnly()) {
            return Refusals.of(Refusal.NOT_A_REPEAT);
        }
        // This comes before the limits too, since their refusals say that no order exists under the key.
        Optional<Reply.Builder> search = KeySearches.next(tx, whole);
        if (search.isPresent()) {
            return search.get();
        }

        backlogs.audit.follow(tx);
        boolean storageFull = shortOfDisk.test(tx.shard());
        if (storageFull || backlogs.isFull(tx)) {
            return Refusals.of(storageFull ? Refusal.STORAGE_FULL : Refusal.BACKLOG_FULL);
        }
        List<WaitTerms> waits = PackedBasket.waits(request.getBasket());
        // Other orders' long waits must not close the checkout, so on_shortage alone counts for nothing here.
        if (!waits.isEmpty() && !Gates.isShortage(waits.getFirst()) && backlogs.areWaitsFull(tx)) {
            return Refusals.of(Refusal.WAITING_FULL);
        }
        if (backlogs.audit.isDue(tx)) {
            LimitAudit.awaitVerdict(tx);
            return Refusals.of(Refusal.NOT_RECONCILED).setAwaitsAudit(true);
        }
        PackedBasket basket = baskets.read(request.getBasket());
        List<Claim> claims = basket.claims();
        if (!claims.isEmpty() && Withholding.mayLackClaims(tx, request.getCustomer(), hasArchive)) {
            return Refusals.of(Refusal.NOT_RECONCILED);
        }
        Optional<Reply.Builder> overLimit = Claims.refusal(tx, request.getCustomer(), claims);
        if (overLimit.isPresent()) {
            return overLimit.get();
        }
        Optional<Reply.Builder> stale = RefusalFence.challenge(tx, KeyedTry.of(whole));
        if (stale.isPresent()) {
            return stale.get();
        }
        boolean fed = turnFeed(tx);
        DatedKeys.dropListOfHours(tx);
        long stamp = Stamps.next(Backlogs.lastStamp(tx), tx.wallMillis(), tx.random());

        OrderRef ref = OrderRef.of(request.getCustomer(), stamp);
        ClientKeys.open(tx, key, ref.stamp(), request.getIdempotencyKey());
        if (!claims.isEmpty()) {
            Claims.take(tx, ref, claims);
        }
        StoredOrder order = StoredOrder.create(tx, ref, request, basket, OrderKeys.keyDigestIn(key.row()), fed);
        if (!waits.isEmpty()) {
            Waits.begin(order, waits, order.state().free ? "" : request.getPaymentToken());
        }
        Order view = order.show(request.getCustomer(), ref.id());
        if (order.state().isHeldBack()) {
            return Reply.newBuilder().setOrder(view);
        }
        checks.start(
                order,
                basket,
                new OrderPlaced(
                        order.state().total,
                        order.currency(),
                        order.state().free ? "" : request.getPaymentToken(),
                        Partitioning.acceptanceOf(order)));
        return Reply.newBuilder().setOrder(view);
    }

    /** Turns the shard's feed on or off, as the nodes were told, and returns whether it is on. */
    public boolean turnFeed(Transaction tx) {
        return FeedOutbox.turn(tx, feed.apply(tx.shard()));
    }

    /** Adds whether {@link #place} would refuse a new order now. */
    public Backlog.Builder withRefusals(Transaction tx, Backlog.Builder backlog) {
        return backlog.setShardsStorageFull(shortOfDisk.test(tx.shard()) ? 1 : 0)
                .setShardsBacklogFull(backlogs.isFull(tx) ? 1 : 0);
    }

    public static Reply.Builder repeat(PlaceOrder request, Order earlier) {
        return matches(request, earlier)
                ? Reply.newBuilder().setOrder(earlier).setRepeated(true)
                : Refusals.of(Refusal.KEY_REUSED);
    }

    /** Compares all that the order still has. An erasure leaves its lines and money, and a restore may leave only its money, or nothing. */
    static boolean matches(PlaceOrder request, Order earlier) {
        PackedBasket kept = PackedBasket.of(earlier.getBasket());
        if (kept.lines() > 0) {
            return earlier.getBasket()
                    .equals(kept.hasAddress() ? request.getBasket() : Baskets.withoutPersonalData(request.getBasket()));
        }
        PackedBasket asked = PackedBasket.of(request.getBasket());
        long total = earlier.hasAmendment() ? earlier.getAmendment().getOriginalTotal() : earlier.getTotal();
        return kept.currency().isEmpty()
                || (kept.currency().equals(asked.currency()) && total == asked.sumOfLines() + request.getAdjustedBy());
    }

    public static Reply.Builder read(Transaction tx, ReadOrder request) {
        Optional<StoredOrder> order = StoredOrder.find(tx, request.getOrder());
        if (order.isEmpty()) {
            ArchiveLookups.awaitReturn(tx, request);
            return notHere(tx, request.getOrder());
        }
        Order view = order.get()
                .show(request.getOrder().getCustomer(), request.getOrder().getId());
        Reply.Builder reply = Reply.newBuilder().setOrder(view);
        if (Long.compareUnsigned(view.getVersion(), request.getAfterVersion()) <= 0) {
            order.get().awaitChange();
            Overdue.millisUntilNext(order.get()).ifPresent(reply::setChangesInMillis);
        }
        return reply;
    }

    /** Gives an upper bound for an ordinary order, since its exact size would cost a third as much as finding the order. */
    public static int sizeOf(Reply reply) {
        int mostBytes = reply.getOrder().getBasket().size() + MOST_BYTES_BESIDE_BASKET;
        return reply.hasOrder()
                        && reply.getOrder().getRefundsCount() == 0
                        && reply.getOrder().getShipmentsCount() == 0
                        && reply.getOrder().getWaitsCount() == 0
                        && !reply.getOrder().hasAmendment()
                        && reply.getOrder().getPendingChangesCount() == 0
                        && mostBytes <= ReadRate.SMALL_BYTES
                ? mostBytes
                : reply.getSerializedSize();
    }

    public static String readerOf(Request request) {
        if (request.hasSearch()) {
            return OrderSearches.readerOf(request.getSearch());
        }
        return request.hasList()
                ? request.getList().getCustomer()
                : request.getRead().getOrder().getCustomer();
    }

    /** The cursor is the id of the last order on the page before. */
    public static Reply.Builder list(Transaction tx, ListOrders request) {
        ByteString from = ByteString.EMPTY;
        if (!request.getCursor().isEmpty()) {
            Optional<OrderRef> last = OrderRef.parse(request.getCustomer(), request.getCursor());
            if (last.isEmpty()) {
                return Refusals.of(Refusal.BAD_CURSOR);
            }
            from = Bytes.next(last.get().key());
        }
        int wanted = request.getLimit() + 1;
        PageRoom room = new PageRoom(request.getLimit());
        List<StoredOrder> newest = StoredOrder.newest(tx, request.getCustomer(), from, room::takes);
        List<Order> orders = new ArrayList<>(newest.size());
        for (StoredOrder order : newest) {
            orders.add(order.show(request.getCustomer(), order.ref().id()));
        }
        long oldest = room.hasOverflowed() ? newest.getLast().ref().stamp() : Long.MIN_VALUE;
        if (!ArchiveLookups.reach(tx, oldest)) {
            return page(request, orders);
        }
        return Reply.newBuilder()
                .setOrders(OrderPage.newBuilder().addAllOrders(orders))
                .setLookup(ArchiveLookups.ofCustomer(tx, request.getCustomer(), from, wanted));
    }

    /** The page gets a cursor only if the list has an order that doesn't fit into it. */
    public static Reply.Builder page(ListOrders request, List<Order> newestFirst) {
        PageRoom room = new PageRoom(request.getLimit());
        OrderPage.Builder page = OrderPage.newBuilder();
        for (Order order : newestFirst) {
            if (!room.takes(order)) {
                page.setNextCursor(page.getOrders(page.getOrdersCount() - 1).getId());
                break;
            }
            page.addOrders(order);
        }
        return Reply.newBuilder().setOrders(page);
    }

    /**
     * The answer about an order that the shard doesn't hold. Nodes that have gone back to old data can't always tell, so only an id that
     * can't be this customer's is denied. See journal/denying-no-order.md.
     */
    public static Reply.Builder notHere(Transaction tx, OrderName name) {
        Optional<OrderRef> ref = OrderRef.parse(name.getCustomer(), name.getId());
        boolean mayBeLost = ref.isPresent();
        return ref.flatMap(order -> ArchiveLookups.lookup(tx, order))
                .map(lookup -> lookUp(lookup).setMayBeLost(mayBeLost))
                .orElseGet(() -> absent(mayBeLost));
    }

    /** The answer about an order that neither the shard nor the archive holds. */
    public static Reply.Builder absent(boolean mayBeLost) {
        return Refusals.of(mayBeLost ? Refusal.ORDER_UNKNOWN : Refusal.NOT_FOUND);
    }

    private static Reply.Builder lookUp(Lookup lookup) {
        return Refusals.of(Refusal.ARCHIVE_UNAVAILABLE).setLookup(lookup);
    }
}
