/** The events that the services exchange. */
@NullMarked
package larkspur.events;

import org.jspecify.annotations.NullMarked;
