/** Takes requests and messages to the node that leads a store. */
@NullMarked
package larkspur.saga.routing;

import org.jspecify.annotations.NullMarked;
