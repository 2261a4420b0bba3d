/**
 * Brings a closed shard back in line with its providers, in four steps: fence, list, decide and open. The first start on an earlier
 * release's data uses the same parts.
 */
@NullMarked
package larkspur.engine.recovery;

import org.jspecify.annotations.NullMarked;
