/** The larkspur command, and the tests of the whole. */
@NullMarked
package larkspur.cli;

import org.jspecify.annotations.NullMarked;
