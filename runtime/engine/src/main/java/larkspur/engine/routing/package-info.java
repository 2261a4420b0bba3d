/** Takes requests and messages to the node that leads a store. */
@NullMarked
package larkspur.engine.routing;

import org.jspecify.annotations.NullMarked;
