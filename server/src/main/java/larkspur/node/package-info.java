/** Wires one node together. */
@NullMarked
package larkspur.node;

import org.jspecify.annotations.NullMarked;
