package larkspur.storage;

/**
 * The most room that a merge of one whole database still needs, among those that would fit.
 *
 * @param dueBytes among the merges that are due or running, or zero
 * @param anyBytes among all, since any may fall due at its next checkpoint
 */
public record MergeRoom(long dueBytes, long anyBytes) {
    public static final MergeRoom NONE = new MergeRoom(0, 0);

    MergeRoom max(MergeRoom other) {
        return new MergeRoom(Math.max(dueBytes, other.dueBytes), Math.max(anyBytes, other.anyBytes));
    }
}
