/** Stand-ins for the payment provider and the warehouse. */
@NullMarked
package larkspur.simulators;

import org.jspecify.annotations.NullMarked;
