package larkspur.engine.fence;

/**
 * What a group knows of the other groups of its shard.
 *
 * @param closedReason why one of them is closed, or ""
 * @param paused whether this group must not work until it has heard more of them
 */
public record SiblingState(String closedReason, boolean paused, Fences fences) {
    static final SiblingState NONE = new SiblingState("", false, Fences.INSTALLED);

    /** Their fences, as far as this group has to wait for them since its last cold start. */
    public enum Fences {
        INSTALLED,
        AWAITED,
        /** One of them has asked a provider in vain. */
        FAILING
    }
}
