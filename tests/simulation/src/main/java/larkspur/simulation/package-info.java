/** The production code of a whole cluster under seeded faults, judged by the checks of {@code verify}. */
@NullMarked
package larkspur.simulation;

import org.jspecify.annotations.NullMarked;
