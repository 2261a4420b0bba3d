/** Counts a shard's unfinished orders, and divides the cluster's limit among the shards. */
@NullMarked
package larkspur.intake.backlog;

import org.jspecify.annotations.NullMarked;
