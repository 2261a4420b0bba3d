/** Decides how much work a node takes on. */
@NullMarked
package larkspur.saga.flow;

import org.jspecify.annotations.NullMarked;
