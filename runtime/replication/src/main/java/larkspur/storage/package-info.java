/** The shared log, and rows in memory over sorted files. */
@NullMarked
package larkspur.storage;

import org.jspecify.annotations.NullMarked;
