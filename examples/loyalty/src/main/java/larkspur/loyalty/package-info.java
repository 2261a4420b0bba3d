/** An example of a fifth service, which examples/loyalty/README.md explains. */
@NullMarked
package larkspur.loyalty;

import org.jspecify.annotations.NullMarked;
