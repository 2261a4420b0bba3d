package larkspur.intake.archive;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import larkspur.events.OrderRef;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.requests.OrderChange;
import larkspur.intake.storefront.KeySearches;
import larkspur.intake.storefront.OrderSearches;
import larkspur.intake.storefront.PageRoom;
import larkspur.intake.storefront.Storefront;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Restore;

/** Completes a reply that came with a lookup. An archived order is final and has no dead letter, and changes only by coming back to the nodes. */
public final class Recalled {
    private Recalled() {}

    /** Whose share of the node a lookup counts against. */
    public static String customerOf(Request request) {
        return switch (request.getKindCase()) {
            case PLACE -> request.getPlace().getCustomer();
            case ERASE -> request.getErase().getCustomer();
            default ->
                OrderChange.of(request)
                        .map(change -> change.order().getCustomer())
                        .orElseGet(() -> Storefront.readerOf(request));
        };
    }

    /**
     * The start of a list, as far as it is certain from the archive's first orders for the lookup, which may be none. No order is
     * left out of it, and its cursor leads to the rest. It is empty if it would have no order.
     */
    public static Optional<Reply> beginning(Request request, Reply reply, List<Copy> first) {
        if (request.hasErase() && !first.isEmpty()) {
            // An erasure goes on until the archive has nothing more.
            return Optional.of(complete(request, reply, first));
        }
        if (reply.hasKeySearch() && !first.isEmpty()) {
            return Optional.of(KeySearches.afterPage(request.getPlace(), reply, first, false));
        }
        if (!request.hasList()) {
            return Optional.empty();
        }
        long oldestStamp = first.isEmpty()
                ? reply.getLookup().getNewestStamp() + 1
                : new OrderRef(first.getLast().getKey()).stamp();
        List<Order> certain = OrderSearches.merged(reply, first).entrySet().stream()
                .takeWhile(order -> new OrderRef(order.getKey()).stamp() >= oldestStamp)
                .map(Map.Entry::getValue)
                .toList();
        if (certain.isEmpty()) {
            return Optional.empty();
        }
        Reply.Builder page = Storefront.page(request.getList(), certain);
        page.getOrdersBuilder()
                .setNextCursor(page.getOrders().getOrdersList().getLast().getId());
        return Optional.of(page.build());
    }

    /** Takes all that the archive holds for the reply's lookup. */
    public static Reply complete(Request request, Reply reply, List<Copy> found) {
        if (reply.hasKeySearch()) {
            return KeySearches.afterPage(request.getPlace(), reply, found, true);
        }
        if (request.hasErase()) {
            return Reply.newBuilder()
                    .setErasing(reply.getErasing().toBuilder()
                            .setEdition(reply.getLookup().getEdition())
                            .setTimeline(reply.getLookup().getTimeline())
                            .addAllArchived(found))
                    .build();
        }
        if (request.hasList()) {
            PageRoom room = new PageRoom(request.getList().getLimit());
            if (!found.stream().allMatch(room::takes)) {
                // The archive may have more. An erased order is smaller than its copy, so the page may not be full all
                // the same.
                return beginning(request, reply, found).orElseThrow();
            }
            return Storefront.page(
                            request.getList(),
                            List.copyOf(OrderSearches.merged(reply, found).values()))
                    .build();
        }
        if (found.isEmpty()) {
            // A key's order exists, so its absence is the archive's fault.
            return (request.hasPlace()
                            ? Refusals.of(Refusal.ARCHIVE_UNAVAILABLE)
                            : Storefront.absent(reply.getMayBeLost()))
                    .build();
        }
        Order order = StoredOrder.view(found.getFirst(), reply.getLookup().getVersionRange());
        return OrderChange.of(request)
                .map(change -> change.answerArchived(order, reply.getRepeated())
                        .orElseGet(() -> recall(reply, found.getFirst())))
                .orElseGet(() -> request.hasPlace()
                        ? Storefront.repeat(request.getPlace(), order)
                        : Reply.newBuilder().setOrder(order))
                .build();
    }

    private static Reply.Builder recall(Reply reply, Copy order) {
        return Reply.newBuilder()
                .setRecalled(Restore.newBuilder()
                        .setEdition(reply.getLookup().getEdition())
                        .setTimeline(reply.getLookup().getTimeline())
                        .setCopy(order));
    }
}
