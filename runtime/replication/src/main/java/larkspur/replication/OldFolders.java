package larkspur.replication;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import larkspur.replication.v1.NodeEpoch;

/**
 * Compares what a group's disks remember of each other. A disk that lacks an epoch in which a peer saw its node take part has gone back.
 * The {@link StartGate} makes up for one such disk. If a majority have gone back, they may have forgotten a commit together.
 *
 * <p>A node stores such an epoch before any peer can, so no crash makes a sound disk look old. And it stores none until all its groups have passed the check of
 * their start, so a start on old folders does not either.
 */
final class OldFolders {
    private record Account(List<NodeEpoch> tookPart, boolean isEmpty) {
        long of(int node) {
            return tookPart.stream()
                    .filter(each -> each.getNode() == node)
                    .mapToLong(NodeEpoch::getEpoch)
                    .findAny()
                    .orElse(Epochs.NONE);
        }
    }

    private final Map<Integer, Account> accounts = new TreeMap<>();

    /** @param tookPart empty from a node that holds no replica of the group */
    void hear(int node, List<NodeEpoch> tookPart, boolean isEmpty) {
        if (tookPart.isEmpty()) {
            accounts.remove(node);
        } else {
            accounts.put(node, new Account(tookPart, isEmpty));
        }
    }

    /** The voters whose disks have gone back, if they are a majority. If all of those are empty, the directory's hold decides instead. */
    List<Integer> majorityAmong(List<Integer> voters) {
        List<Integer> old = voters.stream().filter(this::hasGoneBack).sorted().toList();
        return 2 * old.size() > voters.size()
                        && accounts.entrySet().stream()
                                .anyMatch(each -> old.contains(each.getKey()) && !each.getValue().isEmpty)
                ? old
                : List.of();
    }

    /** The latest epoch in which the witness has said that it saw the node take part. */
    long latestPart(int witness, int node) {
        Account account = accounts.get(witness);
        return account == null ? Epochs.NONE : account.of(node);
    }

    private boolean hasGoneBack(int node) {
        Account own = accounts.get(node);
        return own != null && accounts.values().stream().anyMatch(other -> other.of(node) > own.of(node));
    }
}
