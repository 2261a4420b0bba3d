/** Stores replicated by Raft. */
@NullMarked
package larkspur.replication;

import org.jspecify.annotations.NullMarked;
