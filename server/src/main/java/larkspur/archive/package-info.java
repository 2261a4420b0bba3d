/** Moves finished orders off the nodes, and reads them where they have gone. */
@NullMarked
package larkspur.archive;

import org.jspecify.annotations.NullMarked;
