/** Serves the pages. They are static files, and get all that they show from the public API. */
@NullMarked
package larkspur.pages;

import org.jspecify.annotations.NullMarked;
