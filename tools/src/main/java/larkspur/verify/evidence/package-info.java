/** What is known of one customer and of each of their orders, as plain values. */
@NullMarked
package larkspur.verify.evidence;

import org.jspecify.annotations.NullMarked;
