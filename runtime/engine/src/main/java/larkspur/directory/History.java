package larkspur.directory;

import java.util.List;
import larkspur.directory.v1.Era;
import larkspur.directory.v1.News;
import larkspur.directory.v1.Stamp;

/**
 * How a map came to be. Its version alone doesn't say: a cluster that is restored from a backup goes on from an earlier version,
 * and a node that was left out of the restore has a later map that is no longer true.
 *
 * @param eras the oldest first
 */
public record History(String cluster, List<Era> eras, long version) {
    /** How another node's map stands to this one. */
    enum Relation {
        /** It is this map, or one that led to it. */
        REACHED,
        /** It is later, and follows from this one as far as its stamp shows. */
        AHEAD,
        /** It is of another cluster, or of a history that has parted from this one. */
        APART
    }

    /** Of a whole map. */
    public static History of(News map) {
        return new History(map.getCluster(), map.getErasList(), map.getVersion());
    }

    /** Whether neither map led to the other. */
    public boolean isApartFrom(History other) {
        return relationOf(other.stamp().build()) == Relation.APART
                || other.relationOf(stamp().build()) == Relation.APART;
    }

    /** Why a node with this history can't run with those of another cluster or history, and what to do about it. */
    public String conflictWith(String otherCluster) {
        return ClusterId.agree(cluster, otherCluster)
                ? "The other nodes have gone on from an earlier state than this node's data folder, as they do after a"
                        + " restore that leaves it out. Keep this folder, which may hold the only copy of later orders. If the"
                        + " others have the wrong folders, stop them first and start this node as it is. If they were restored on"
                        + " purpose, start this node on its folder from the same backup, or on a new, empty one"
                : ("This node's data folder belongs to the cluster %s, and the other nodes to %s. Start the node on its"
                                + " own folder, or on an empty one")
                        .formatted(cluster, otherCluster);
    }

    Stamp.Builder stamp() {
        return Stamp.newBuilder().setCluster(cluster).setVersion(version).setEra(era());
    }

    public Era era() {
        return eras.isEmpty() ? Era.getDefaultInstance() : eras.getLast();
    }

    Relation relationOf(Stamp other) {
        if (!ClusterId.agree(cluster, other.getCluster())) {
            return Relation.APART;
        }
        if (other.getEra().equals(era()) || other.getEra().getStart() > version) {
            return other.getVersion() > version ? Relation.AHEAD : Relation.REACHED;
        }
        Era eraOfThatVersion = eras.reversed().stream()
                .filter(era -> era.getStart() <= other.getVersion())
                .findFirst()
                .orElse(Era.getDefaultInstance());
        return eraOfThatVersion.equals(other.getEra()) ? Relation.REACHED : Relation.APART;
    }
}
