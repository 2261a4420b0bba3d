/** Clients' idempotency keys and fencing tokens. */
@NullMarked
package larkspur.intake.keys;

import org.jspecify.annotations.NullMarked;
