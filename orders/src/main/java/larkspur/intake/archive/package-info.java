/** Intake's side of the archive: which orders leave, which files count, and bringing an order back. */
@NullMarked
package larkspur.intake.archive;

import org.jspecify.annotations.NullMarked;
