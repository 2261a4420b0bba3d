/** The record of a load: every request and its answer, on disk, for {@code verify} to judge. */
package larkspur.load.history;
