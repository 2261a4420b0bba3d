/** Payment's operations on Stripe's PaymentIntents. */
@NullMarked
package larkspur.adapter.stripe;

import org.jspecify.annotations.NullMarked;
