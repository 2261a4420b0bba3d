/** Ships each Raft group's log and rows to an object store all the time, and makes data folders from them. */
@NullMarked
package larkspur.backup;

import org.jspecify.annotations.NullMarked;
