/**
 * All of an adapter but its provider's own calls: the API of docs/providers.md, and its tables in PostgreSQL. A provider implements {@link
 * larkspur.adapter.Backend}.
 */
@NullMarked
package larkspur.adapter;

import org.jspecify.annotations.NullMarked;
