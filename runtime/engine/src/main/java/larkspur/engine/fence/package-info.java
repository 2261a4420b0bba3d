/** Lets the providers witness a rollback: each group installs a fence after a cold start, and closes if a provider refuses it. */
@NullMarked
package larkspur.engine.fence;

import org.jspecify.annotations.NullMarked;
