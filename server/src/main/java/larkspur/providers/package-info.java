/** HTTP clients of the payment provider and the warehouse. */
@NullMarked
package larkspur.providers;

import org.jspecify.annotations.NullMarked;
