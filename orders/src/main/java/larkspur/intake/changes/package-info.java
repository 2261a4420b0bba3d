/** Changes that somebody asks of an order, and that wait for a provider to take a note: cancellations, refunds, shipments and erasures. */
@NullMarked
package larkspur.intake.changes;

import org.jspecify.annotations.NullMarked;
