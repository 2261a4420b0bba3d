/** Open-loop load that records its history. */
@NullMarked
package larkspur.load;

import org.jspecify.annotations.NullMarked;
