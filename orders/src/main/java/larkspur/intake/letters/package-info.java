/** The dead letters, by which operators find what has been parked. */
@NullMarked
package larkspur.intake.letters;

import org.jspecify.annotations.NullMarked;
