package larkspur.events;

import larkspur.rules.Call;
import larkspur.rules.CallKey;
import larkspur.rules.RecordReader;
import larkspur.rules.RecordWriter;
import larkspur.rules.Subject;
import org.jspecify.annotations.Nullable;

/**
 * What a call says besides the order's name and basket. Each operation sends the fields that docs/providers.md lists.
 *
 * @param of the key of the call that is captured or undone
 * @param holdExpiresAt when the hold expires on which goods are reserved or booked, or 0 for never. It is not sent
 * @param renewedIn if this authorization replaces an earlier one, the store's incarnation in which that was asked for
 */
public record CallRequest(
        long amount,
        String currency,
        String paymentToken,
        @Nullable CallKey of,
        long holdExpiresAt,
        int renewedIn) implements Call.Request {
    public static CallRequest in(Call call) {
        return (CallRequest) call.request();
    }

    public static CallRequest toPay(long amount, String currency, String paymentToken) {
        return new CallRequest(amount, currency, paymentToken, null, 0, 0);
    }

    public static CallRequest onHoldUntil(long holdExpiresAt) {
        return new CallRequest(0, "", "", null, holdExpiresAt, 0);
    }

    public static CallRequest toUndo(CallKey of) {
        return new CallRequest(0, "", "", of, 0, 0);
    }

    /** Stands in for a request that has been lost. A look-up supplies the hold's expiry, and what a follow-up is aimed at. */
    public static CallRequest lost(Operation operation) {
        return operation == operation.forward() ? onHoldUntil(0) : toUndo(CallKey.after(0));
    }

    /** Whether it has all that the operation must tell its provider. */
    public boolean isWhole(Operation operation, Subject order) {
        return switch (operation) {
            case AUTHORIZE -> !paymentToken.isEmpty();
            case CAPTURE -> !currency.isEmpty();
            case RESERVE, BOOK -> !order.body().isEmpty();
            case VOID, RELEASE, UNBOOK -> true;
        };
    }

    public static CallRequest read(RecordReader record) {
        return new CallRequest(
                record.number(),
                record.text(),
                record.text(),
                record.flag() ? CallKey.read(record) : null,
                record.number(),
                record.count());
    }

    public CallRequest aimedAt(CallKey key) {
        return new CallRequest(amount, currency, paymentToken, key, holdExpiresAt, renewedIn);
    }

    public CallRequest withHoldUntil(long expiresAt) {
        return new CallRequest(amount, currency, paymentToken, of, expiresAt, renewedIn);
    }

    public CallRequest renewingIn(int incarnation) {
        return new CallRequest(amount, currency, paymentToken, of, holdExpiresAt, incarnation);
    }

    public void write(RecordWriter record) {
        record.number(amount).text(currency).text(paymentToken).flag(of != null);
        if (of != null) {
            of.write(record);
        }
        record.number(holdExpiresAt).number(renewedIn);
    }
}
