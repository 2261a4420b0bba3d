/** Accepts orders and keeps the status that customers read. */
@NullMarked
package larkspur.intake;

import org.jspecify.annotations.NullMarked;
