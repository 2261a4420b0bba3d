/** Intake's part in a recovery: which orders are taken, and what becomes of each, given all that the providers have done for it. */
@NullMarked
package larkspur.intake.recovery;

import org.jspecify.annotations.NullMarked;
