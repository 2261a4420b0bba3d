/** The demo shop. It uses the cluster as any storefront would: through the client, and by signing tokens. */
@NullMarked
package larkspur.shop;

import org.jspecify.annotations.NullMarked;
