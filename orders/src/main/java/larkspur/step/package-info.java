/** What payment, stock and shipping have in common. */
@NullMarked
package larkspur.step;

import org.jspecify.annotations.NullMarked;
