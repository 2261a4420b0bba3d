/** The outbox, the relay and the inbox. */
@NullMarked
package larkspur.engine.messaging;

import org.jspecify.annotations.NullMarked;
