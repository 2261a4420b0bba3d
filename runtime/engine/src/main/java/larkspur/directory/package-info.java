/** The cluster's map: which nodes there are, and which of them hold each group. No order ever waits for it. */
@NullMarked
package larkspur.directory;

import org.jspecify.annotations.NullMarked;
