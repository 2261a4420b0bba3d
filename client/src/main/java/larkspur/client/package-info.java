/** The Java client. A storefront uses {@link larkspur.client.OrderClient}; a tool that must see every try uses its router. */
@NullMarked
package larkspur.client;

import org.jspecify.annotations.NullMarked;
