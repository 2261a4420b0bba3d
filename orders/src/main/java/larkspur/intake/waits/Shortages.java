package larkspur.intake.waits;

import larkspur.events.PackedBasket;
import larkspur.events.ShortLines;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.WaitLists;
import larkspur.intake.v1.Wait;

/**
 * The wait of an order that takes what is in stock. It lies before shipping like any other, but nobody sees it unless the warehouse
 * reserves less than was asked. A whole reservation passes it, and needs no note, since the warehouse's own record says as much.
 */
public final class Shortages {
    private Shortages() {}

    /** Takes the warehouse's short lines, which are empty for a whole reservation. */
    public static void reserved(StoredOrder order, String shortLines) {
        Waits.change(
                order,
                wait -> WaitLists.isHidden(wait) && wait.getState() == Wait.State.AHEAD,
                wait -> wait.setShortLines(ShortLines.checked(shortLines, PackedBasket.of(order.basket())))
                        .setState(shortLines.isEmpty() ? Wait.State.PASSED : Wait.State.AHEAD));
    }
}
