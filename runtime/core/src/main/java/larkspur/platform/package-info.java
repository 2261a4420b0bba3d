/** The loop, ticks, network and disk that a node runs on, as interfaces. */
@NullMarked
package larkspur.platform;

import org.jspecify.annotations.NullMarked;
