/** Operators' requests, for one order or in bulk, and the log of them. */
@NullMarked
package larkspur.intake.operator;

import org.jspecify.annotations.NullMarked;
