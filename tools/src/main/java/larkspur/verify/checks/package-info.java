/** The promises, as functions of evidence. Nothing here reads a clock, a disk or a socket. */
@NullMarked
package larkspur.verify.checks;

import org.jspecify.annotations.NullMarked;
