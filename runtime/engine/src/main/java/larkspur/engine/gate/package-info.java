/** Decides when a node may call a provider. Pure logic: time and chance come in through the constructor. */
@NullMarked
package larkspur.engine.gate;

import org.jspecify.annotations.NullMarked;
