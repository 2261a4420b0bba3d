package larkspur.feed;

import java.util.Optional;

/** The other nodes of each shard. An event that went to the wrong place can't be sent again, so no node decides that alone. */
public interface Peers {
    /** Says where this node would send events. */
    void announce(Destination own);

    /** Why this node may not send the shard's events there. */
    Optional<String> objection(int shard);
}
