/** Declares intake's tables and cells. Every other package may use it, and it uses none of them. */
@NullMarked
package larkspur.intake.tables;

import org.jspecify.annotations.NullMarked;
