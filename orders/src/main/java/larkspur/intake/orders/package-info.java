/** An order's state and all that changes it: a storefront's requests, the steps' news, replays and look-ups. */
@NullMarked
package larkspur.intake.orders;

import org.jspecify.annotations.NullMarked;
