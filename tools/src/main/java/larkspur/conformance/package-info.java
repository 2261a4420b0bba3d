/** Tests an adapter from outside, against the API of docs/providers.md. */
@NullMarked
package larkspur.conformance;

import org.jspecify.annotations.NullMarked;
