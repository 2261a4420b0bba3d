/** Runs services: transactions, outbox, relay, inbox and provider calls. */
@NullMarked
package larkspur.engine;

import org.jspecify.annotations.NullMarked;
