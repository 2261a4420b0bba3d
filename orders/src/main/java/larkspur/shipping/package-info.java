/** Books shipments. */
@NullMarked
package larkspur.shipping;

import org.jspecify.annotations.NullMarked;
