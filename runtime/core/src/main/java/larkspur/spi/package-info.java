/** What a service implements, and the transaction it is given. */
@NullMarked
package larkspur.spi;

import org.jspecify.annotations.NullMarked;
