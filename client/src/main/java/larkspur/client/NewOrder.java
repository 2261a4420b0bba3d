package larkspur.client;

import java.util.List;

/** What a shopper asks for. The cluster checks it, and names the field that is wrong. */
public record NewOrder(List<Line> lines, String currency, String paymentToken, Address shipTo) {
    public NewOrder {
        lines = List.copyOf(lines);
    }

    /** Leaves out the payment token. */
    @Override
    public String toString() {
        return "NewOrder[lines=" + lines + ", currency=" + currency + ", shipTo=" + shipTo + "]";
    }
}
