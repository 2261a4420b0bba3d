package larkspur.replication;

import java.util.List;
import java.util.function.BiPredicate;
import larkspur.replication.v1.Membership;

/**
 * What the cluster's map says about one group.
 *
 * @param target where its replicas should be. The first that is up and has caught up is made the leader
 * @param home the target, but with the silent node in place of any stand-in. That node keeps its replica, and the stand-in is sent no data
 * @param plan rises whenever the target changes
 * @param recorded a membership that the group has committed, which may since have changed
 * @param recordPlan the group is to commit a membership under this plan even if it is on target, which bars every earlier plan
 * @param started it has committed something, so a replica with an empty log must not lead it even if all the others are empty too
 * @param keepsApart whether a change from the first voters to the second leaves them on enough machines and in enough zones
 * @param knowsPairsAndAbsences all nodes know what {@link Membership#getPairList} and {@link Membership#getAway} mean
 */
public record Assignment(
        List<Integer> target,
        List<Integer> home,
        long plan,
        Membership recorded,
        boolean recordPlan,
        boolean started,
        BiPredicate<List<Integer>, List<Integer>> keepsApart,
        boolean knowsPairsAndAbsences) {
    public Assignment {
        target = List.copyOf(target);
        home = List.copyOf(home);
    }

    public Assignment(List<Integer> target, long plan, Membership recorded, boolean recordPlan, boolean started) {
        this(target, target, plan, recorded, recordPlan, started, (_, _) -> true, false);
    }

    public Assignment(List<Integer> target, long plan, Membership recorded) {
        this(target, plan, recorded, false, false);
    }

    /** A group as it is before its first entry. */
    public static Assignment founding(List<Integer> nodes) {
        return new Assignment(
                nodes, 0, Membership.newBuilder().addAllVoters(nodes).build());
    }

    public boolean names(int node) {
        return target.contains(node) || home.contains(node) || Memberships.needs(recorded, node);
    }

    /** The target without any stand-in. */
    List<Integer> wantedVoters() {
        return target.equals(home)
                ? target
                : target.stream().filter(home::contains).toList();
    }

    /** The lower, the better a leader. All nodes outside the target come last. */
    int rank(int node) {
        return target.contains(node) ? target.indexOf(node) : target.size();
    }
}
