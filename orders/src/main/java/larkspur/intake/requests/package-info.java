/** One class for each kind of request that changes an order. */
@NullMarked
package larkspur.intake.requests;

import org.jspecify.annotations.NullMarked;
