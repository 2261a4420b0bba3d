/** Placing, reading and listing orders. */
@NullMarked
package larkspur.intake.storefront;

import org.jspecify.annotations.NullMarked;
