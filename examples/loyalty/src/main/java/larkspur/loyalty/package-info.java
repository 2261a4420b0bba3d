/** An example of a fifth service, which docs/new-service.md explains. */
@NullMarked
package larkspur.loyalty;

import org.jspecify.annotations.NullMarked;
