package larkspur.intake.requests;

import java.util.Optional;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Reply;
import larkspur.intake.waits.PaymentWaits;
import larkspur.spi.Transaction;

/** Says that a payment may have an outcome. It is only a hint, since the provider is asked, so a false one confirms nothing. */
record WakeRequest(OrderName order) implements Hint {
    @Override
    public Reply.Builder answer(Transaction tx) {
        return OrderChange.onOrder(tx, order, stored -> {
            if (PaymentWaits.checkoutOf(stored) != null) {
                PaymentWaits.wake(stored);
            }
            return Reply.newBuilder().setOrder(stored.show());
        });
    }

    @Override
    public Optional<Reply.Builder> answerArchived(Order archived, boolean repeated) {
        return Optional.of(Reply.newBuilder().setOrder(archived));
    }
}
