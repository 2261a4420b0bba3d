/** A seeded clock, network and disk for deterministic tests. */
@NullMarked
package larkspur.testkit;

import org.jspecify.annotations.NullMarked;
