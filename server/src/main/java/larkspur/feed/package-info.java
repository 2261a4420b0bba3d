/** Relays the events that intake keeps for other systems to a Kafka topic. */
@NullMarked
package larkspur.feed;

import org.jspecify.annotations.NullMarked;
