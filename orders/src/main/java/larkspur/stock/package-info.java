/** Reserves and releases goods. */
@NullMarked
package larkspur.stock;

import org.jspecify.annotations.NullMarked;
