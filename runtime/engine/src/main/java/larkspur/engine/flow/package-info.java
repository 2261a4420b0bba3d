/** Decides how much work a node takes on. */
@NullMarked
package larkspur.engine.flow;

import org.jspecify.annotations.NullMarked;
