/** How the steps' events and operators' commands move an order, and what intake publishes in answer. */
@NullMarked
package larkspur.intake.saga;

import org.jspecify.annotations.NullMarked;
