/** Makes a cluster's CA and its certificates. */
@NullMarked
package larkspur.certs;

import org.jspecify.annotations.NullMarked;
