package larkspur.verify.evidence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;

/** The pages that one reader fetched of a customer's list, from the first on. */
public record Walk(List<Exchange> pages) {
    /** In the order in which they began. Different runs may use one walk number, but only the cursor continues a walk. */
    public static List<Walk> in(List<Exchange> exchanges) {
        List<Walk> walks = new ArrayList<>();
        Map<Long, Walk> byNumber = new HashMap<>();
        exchanges.stream()
                .filter(exchange -> exchange.hasList() && exchange.getHttpStatus() == 200)
                .sorted(Comparator.comparingLong(Exchange::getSentMicros))
                .forEachOrdered(page -> {
                    String cursor = page.getList().getCursor();
                    if (cursor.isEmpty()) {
                        walks.add(new Walk(new ArrayList<>(List.of(page))));
                        byNumber.put(page.getList().getWalk(), walks.getLast());
                        return;
                    }
                    Walk walk = byNumber.get(page.getList().getWalk());
                    if (walk != null && walk.pages.getLast().getNextCursor().equals(cursor)) {
                        walk.pages.add(page);
                    }
                });
        return walks;
    }

    public List<SeenOrder> entries() {
        return pages.stream().flatMap(page -> page.getOrdersList().stream()).toList();
    }

    public boolean reachedTheEnd() {
        return pages.getLast().getNextCursor().isEmpty();
    }
}
