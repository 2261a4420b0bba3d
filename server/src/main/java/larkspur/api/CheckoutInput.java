package larkspur.api;

import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import larkspur.events.v1.Checkout;

/** Reads an order's {@code payment}, which says that its shopper is there. */
final class CheckoutInput {
    private static final JsonInput.Shape PAYMENT =
            JsonInput.Shape.requiring("interactive").allowing("return_url", "timeout", "tries");
    private static final Duration USUAL_TIMEOUT = Duration.ofMinutes(30);
    private static final int MOST_TRIES = 10;
    private static final int MOST_URL_CHARACTERS = 2048;

    private CheckoutInput() {}

    /** Empty if the payment is not interactive. */
    static Checkout read(JsonInput in) {
        Checkout.Builder checkout = Checkout.newBuilder();
        boolean[] interactive = {false};
        in.object(PAYMENT, field -> {
            switch (field) {
                case "interactive" -> interactive[0] = in.flag();
                case "return_url" -> checkout.setReturnUrl(url(in));
                case "timeout" ->
                    checkout.setTimeoutMillis(WaitsInput.timeout(in).toMillis());
                default -> checkout.setTries((int) in.integer(1, MOST_TRIES));
            }
        });
        if (!interactive[0]) {
            if (checkout.getTries() > 1 || !checkout.getReturnUrl().isEmpty()) {
                throw Problem.invalid("payment.interactive", "must be true for a return_url or further tries");
            }
            return Checkout.getDefaultInstance();
        }
        return checkout.setTries(Math.max(1, checkout.getTries()))
                .setTimeoutMillis(
                        checkout.getTimeoutMillis() == 0 ? USUAL_TIMEOUT.toMillis() : checkout.getTimeoutMillis())
                .build();
    }

    /** An app's own scheme will do. */
    private static String url(JsonInput in) {
        String text = in.line(MOST_URL_CHARACTERS).strip();
        try {
            if (text.isEmpty() || new URI(text).isAbsolute()) {
                return text;
            }
        } catch (URISyntaxException _) {
            // It is refused below.
        }
        throw in.invalid("must be a whole URL, like https://shop.example.com/checkout/done");
    }
}
