/** What a service implements, and the transaction it is given. */
@NullMarked
package larkspur.rules;

import org.jspecify.annotations.NullMarked;
