/** Runs services: transactions, outbox, relay, inbox and provider calls. */
@NullMarked
package larkspur.saga;

import org.jspecify.annotations.NullMarked;
