/** Checks recorded histories against the cluster and the ledgers. */
@NullMarked
package larkspur.verify;

import org.jspecify.annotations.NullMarked;
