/** Calls to providers: when they are made, and how each executes at most once. */
@NullMarked
package larkspur.engine.calls;

import org.jspecify.annotations.NullMarked;
