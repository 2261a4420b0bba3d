/** Holds, captures and releases money. */
@NullMarked
package larkspur.payment;

import org.jspecify.annotations.NullMarked;
