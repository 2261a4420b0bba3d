/** A shard's outbox of events for other systems. */
@NullMarked
package larkspur.intake.feed;

import org.jspecify.annotations.NullMarked;
