/** Holds an order back before a step, until its waits there have been passed or have timed out. */
@NullMarked
package larkspur.intake.waits;

import org.jspecify.annotations.NullMarked;
