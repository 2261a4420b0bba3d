package larkspur.archive;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Reply;
import larkspur.platform.ShardMap;

/** The shards, as the archive sees them from one node. All calls, both ways, are on the loop. */
public interface Intakes {
    int self();

    int shards();

    ShardMap shardMap();

    /** A shard that has been split off goes on in the folders of its root, so that no file need move. */
    default int folderOf(int shard) {
        return shardMap().rootOf(shard);
    }

    /** A belief, which only spreads the work. Nothing goes wrong if two nodes hold it. */
    boolean leads(int shard);

    /** Of a shard that this node leads. Each recovery raises it. */
    int timelineOf(int shard);

    /** The id that the cluster keeps through restores. Empty unless this node leads the shard. */
    Optional<String> lineageOf(int shard);

    List<Integer> nodesOf(int shard);

    /** Whether the cluster is this one node. */
    boolean isAlone();

    /** Whether a disk that holds the shard is filling. */
    boolean isPressed(int shard);

    int clusterVersion();

    /** Calls back once: with true when this node follows settings that were the cluster's after this call, or with false if it can't tell. */
    void refreshSettings(Consumer<Boolean> then);

    /** Calls back once: with a reply that is committed and current, or with nothing if the request may or may not be done. */
    void ask(int shard, ArchiveRequest.Builder archiveRequest, Consumer<Optional<Reply>> then);
}
