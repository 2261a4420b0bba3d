package larkspur.replication;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.replication.v1.Membership;

/**
 * Chooses a leader's next step from its group's membership to the target. Each step adds or removes at most one voter, so any
 * two majorities before and after it overlap. A planned move goes through four voters, and never has fewer than three copies.
 * A dead voter instead leaves in the step that adds its replacement as a learner, whose start gate would otherwise wait for it.
 *
 * <p>The new voter is often on the old one's machine or in its zone, whose loss would take two of the four. So that change is joint: a quorum is
 * a majority of the three before and of the three after, which the pair that stays is too. Neither of that pair may leave in the next step.
 *
 * <p>A dead voter leaves no sooner, so that two peers know of every process that passes its gate. If only one did, and lost its disk, a process
 * that had been replaced could pass for the latest. tests/models/membership.pml shows that loss.
 *
 * <p>A silent voter that keeps its replica is named as away, so that it can {@linkplain Returns return} while the group has no leader. Another
 * leader may then count it, so no other learner is promoted until a change has struck it out.
 *
 * <p>The directory's map trails the group, so a target can come at any step toward an earlier one. Only the leader knows the voters, and so it
 * takes no step that {@linkplain Assignment#keepsApart crowds them} on a machine or in a zone. tests/models/placement.pml has these steps.
 *
 * @param silent it has not taken part for a while
 * @param mayJoin it has opened its replica, and knows of these voters' latest processes. One may have started while it was a learner
 * @param caughtUp it is close behind the leader and past its gate
 */
record MembershipChange(
        int leader,
        Assignment assignment,
        Predicate<Integer> silent,
        BiPredicate<Integer, List<Integer>> mayJoin,
        Predicate<Integer> caughtUp) {

    /** What a learner is good for, the best first. A group has one learner, which gives way to a better one. */
    private enum Use {
        NEXT_VOTER,
        STAND_IN,
        TOO_CLOSE_TO_VOTE
    }

    /** Empty if there is nothing to do, or nothing yet. The result has no position. */
    Optional<Membership> next(Membership now) {
        // A leader whose map is older than its predecessor's would undo that one's work.
        if (assignment.plan() < now.getPlan()) {
            return Optional.empty();
        }
        return now.hasAway() && !Memberships.lacksAVoter(now)
                ? afterReturn(now)
                : towardTarget(now).map(next -> withAbsence(now, next));
    }

    /** The returned voter stays if it has caught up. Otherwise it is away again once the other two can do without it, since a return holds only for earlier terms. */
    private Optional<Membership> afterReturn(Membership now) {
        int returned = now.getAway();
        List<Integer> learners = now.getLearnersList();
        Membership next = returned == leader || caughtUp.test(returned)
                ? of(now.getVotersList(), learners)
                : of(without(now.getVotersList(), returned), learners.isEmpty() ? List.of(returned) : learners)
                        .toBuilder()
                        .setAway(returned)
                        .build();
        return Optional.of(next).filter(this::couldCommit);
    }

    private Membership withAbsence(Membership now, Membership next) {
        Stream<Integer> absent = now.hasAway()
                ? Stream.of(now.getAway())
                : now.getVotersList().stream().filter(node -> !Memberships.includes(next, node));
        return absent.filter(node -> mayReturn(node, next))
                .findAny()
                .map(node -> next.toBuilder().setAway(node).build())
                .orElse(next);
    }

    /** Whether the node's place is kept for it, by a stand-in or by itself as a learner, and it would not crowd the voters. */
    private boolean mayReturn(int node, Membership members) {
        return assignment.knowsPairsAndAbsences()
                && members.getVotersCount() == 2
                && members.getLearnersCount() == 1
                && useOf(node, members.getVotersList()) == Use.NEXT_VOTER
                && (members.getLearners(0) == node || !assignment.home().contains(members.getLearners(0)));
    }

    private Optional<Membership> towardTarget(Membership now) {
        List<Integer> wanted = assignment.target();
        List<Integer> voters = now.getVotersList();
        List<Integer> learners = now.getLearnersList();
        if (!wanted.containsAll(learners)) {
            return withEnoughMembers(voters, List.of()).findFirst();
        }
        boolean spare = voters.size() > wanted.size();
        Stream<Membership> removals = voters.stream()
                .filter(node -> node != leader
                        && !wanted.contains(node)
                        && !now.getPairList().contains(node))
                .sorted((one, other) -> Boolean.compare(silent.test(other), silent.test(one)))
                .filter(node -> spare || (silent.test(node) && voters.size() > 2))
                .map(node -> without(voters, node))
                .filter(staying -> learners.stream().allMatch(learner -> mayJoin.test(learner, staying)))
                .flatMap(staying -> withEnoughMembers(staying, learners));
        Stream<Membership> promotions = learners.stream()
                .filter(node -> !now.hasAway() || now.getAway() == node)
                .filter(node -> !spare && caughtUp.test(node) && mayJoin.test(node, voters))
                .map(node -> promote(node, voters));
        Stream<Membership> additions = withNewLearner(voters)
                .filter(next -> !spare
                        && learners.stream()
                                .allMatch(learner ->
                                        useOf(next.getLearners(0), voters).compareTo(useOf(learner, voters)) < 0));
        // It also ends a joint change that a new target has overtaken, and the absence of a voter whose place has been
        // given away.
        Stream<Membership> repetition = Stream.of(of(voters, learners))
                .filter(_ -> now.getPairCount() > 0
                        ? mayLeave(voters).allMatch(now.getPairList()::contains)
                        : (assignment.recordPlan() && assignment.plan() > now.getPlan())
                                || (now.hasAway() && !mayReturn(now.getAway(), now)));
        return Stream.of(removals, promotions, additions, repetition)
                .flatMap(steps -> steps)
                .filter(next -> couldCommit(next) && assignment.keepsApart().test(voters, next.getVotersList()))
                .findFirst();
    }

    private Membership promote(int learner, List<Integer> voters) {
        List<Integer> all = with(voters, learner);
        Membership.Builder next = of(all, List.of()).toBuilder();
        mayLeave(all)
                .filter(_ -> assignment.knowsPairsAndAbsences() && voters.size() == 3)
                .findFirst()
                .ifPresent(leaving -> next.addAllPair(without(voters, leaving)));
        return next.build();
    }

    private Stream<Integer> mayLeave(List<Integer> voters) {
        return voters.stream()
                .filter(node -> !assignment.target().contains(node)
                        && assignment.keepsApart().test(voters, without(voters, node)));
    }

    private static List<Integer> without(List<Integer> voters, int node) {
        return voters.stream().filter(voter -> voter != node).toList();
    }

    private Stream<Membership> withEnoughMembers(List<Integer> voters, List<Integer> learners) {
        return voters.size() + learners.size() >= assignment.target().size()
                ? Stream.of(of(voters, learners))
                : withNewLearner(voters);
    }

    private Stream<Membership> withNewLearner(List<Integer> voters) {
        return assignment.target().stream()
                .filter(node -> !voters.contains(node) && mayJoin.test(node, voters))
                .sorted(Comparator.comparing(node -> useOf(node, voters)))
                .map(node -> of(voters, List.of(node)));
    }

    private Use useOf(int learner, List<Integer> voters) {
        if (!assignment.keepsApart().test(voters, with(voters, learner))) {
            return Use.TOO_CLOSE_TO_VOTE;
        }
        return assignment.home().contains(learner) ? Use.NEXT_VOTER : Use.STAND_IN;
    }

    private static List<Integer> with(List<Integer> voters, int node) {
        return Stream.concat(voters.stream(), Stream.of(node)).toList();
    }

    private boolean couldCommit(Membership next) {
        long working = next.getVotersList().stream()
                .filter(node -> node == leader || caughtUp.test(node))
                .count();
        return 2 * working > next.getVotersCount();
    }

    private Membership of(List<Integer> voters, List<Integer> learners) {
        return Membership.newBuilder()
                .addAllVoters(voters)
                .addAllLearners(learners)
                .setPlan(assignment.plan())
                .build();
    }
}
