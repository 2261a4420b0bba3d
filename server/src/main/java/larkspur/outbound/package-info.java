/** Requests to the company's other systems, which are made off the loop. */
@NullMarked
package larkspur.outbound;

import org.jspecify.annotations.NullMarked;
