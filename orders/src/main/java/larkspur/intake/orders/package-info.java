/** An order's state, its stored formats, and what readers and the feed see of it. */
@NullMarked
package larkspur.intake.orders;

import org.jspecify.annotations.NullMarked;
