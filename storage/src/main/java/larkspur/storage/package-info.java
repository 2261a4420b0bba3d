/** The shared log, and rows in memory over RocksDB. */
@NullMarked
package larkspur.storage;

import org.jspecify.annotations.NullMarked;
