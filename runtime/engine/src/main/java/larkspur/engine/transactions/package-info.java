/** A service's store during one term, its slots, and the transactions that run on them. */
@NullMarked
package larkspur.engine.transactions;

import org.jspecify.annotations.NullMarked;
