/** Collects evidence from histories, the cluster and the ledgers, a slice of the customers at a time. */
@NullMarked
package larkspur.verify.gather;

import org.jspecify.annotations.NullMarked;
