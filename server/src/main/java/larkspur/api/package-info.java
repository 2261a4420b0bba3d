/** The HTTP API for storefronts and operators. */
@NullMarked
package larkspur.api;

import org.jspecify.annotations.NullMarked;
