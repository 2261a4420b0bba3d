/** The outbox, the relay and the inbox. */
@NullMarked
package larkspur.saga.messaging;

import org.jspecify.annotations.NullMarked;
