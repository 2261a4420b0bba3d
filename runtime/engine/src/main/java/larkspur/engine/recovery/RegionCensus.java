package larkspur.engine.recovery;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.engine.v1.RecoveryReply;
import larkspur.spi.Fence;

/**
 * Compares the adapters that have a shard's calls with those that the listed regions lead to. A recovery that missed one would take the
 * orders that only it knows for orders that never made a call, and would charge them again.
 */
record RegionCensus(List<RecoveryReply> groups, List<Survey> surveys) {
    /** The ids that the shard's data names, or that a later recovery has given up, and that no surveyed region has. */
    Set<String> unreachable() {
        Set<String> ids = Stream.concat(
                        groups.stream().flatMap(group -> group.getAdaptersMap().values().stream()),
                        surveys.stream()
                                .flatMap(survey -> survey.laterMarks().stream())
                                .flatMap(mark -> RegionMarks.predecessorIn(mark).stream()))
                .collect(Collectors.toCollection(TreeSet::new));
        surveys.forEach(survey -> ids.remove(survey.adapter()));
        return ids;
    }

    /** Whether the list leads to none of the adapters that the shard's data names. None of them could then tell a later restore of their successors. */
    boolean reachesNoKnownAdapter() {
        Set<String> named = groups.stream()
                .flatMap(group -> group.getAdaptersMap().values().stream())
                .collect(Collectors.toSet());
        return !named.isEmpty()
                && groups.stream().allMatch(RecoveryReply::getNamesAdapters)
                && surveys.stream().noneMatch(survey -> named.contains(survey.adapter()));
    }

    /** Whether a region's number now leads to another adapter than the shard's data names. */
    boolean showsAReplacement() {
        return surveys.stream()
                .anyMatch(survey -> groups.stream()
                        .anyMatch(group -> !group.getAdaptersOrDefault(
                                        survey.region().name(), survey.adapter())
                                .equals(survey.adapter())));
    }

    /** Why the list can't be trusted to lead to all of the shard's calls, as a clause about the shard. */
    Optional<String> gap() {
        List<String> missing = unreachable().stream()
                .map(id -> "the adapter with the id " + id)
                .toList();
        return missing.isEmpty()
                ? Optional.empty()
                : Optional.of(("it has called %s, which payment-url and warehouse-url don't lead to. Orders that only"
                                + " that adapter knows could be charged again, and can't be refunded. List every region that"
                                + " the cluster has had, and write one that is to get no new orders last, as former:URL")
                        .formatted(String.join(" and ", missing)));
    }

    /**
     * Whether the shard's data doesn't name its adapters, as before cluster version 6, and something has happened since. An earlier release left no sign of some
     * changes of regions, so only the operator can know that the list has them all.
     */
    boolean needsOperatorsWord() {
        return groups.stream()
                .anyMatch(group -> !group.getNamesAdapters()
                        && !group.getRehearsal()
                        && (group.getRestored() || wasRecoveredSince(group) || isUnknownToItsAdapter(group)));
    }

    /** By region, for the groups to keep. */
    Map<String, String> adapters() {
        return surveys.stream()
                .filter(survey -> !survey.adapter().isEmpty())
                .collect(Collectors.toMap(survey -> survey.region().name(), Survey::adapter));
    }

    /** An adapter that has lost its fences and had no call looks the same as one that has replaced it. */
    private boolean isUnknownToItsAdapter(RecoveryReply group) {
        return group.getCallersList().stream()
                .filter(caller -> caller.getHeld() || !caller.getUpTo().isEmpty())
                .anyMatch(caller ->
                        surveys.stream().noneMatch(survey -> survey.names().contains(caller.getName())));
    }

    private boolean wasRecoveredSince(RecoveryReply group) {
        int timeline = Fence.parse(group.getFence()).timeline();
        return surveys.stream()
                .flatMap(survey -> survey.fences().stream())
                .anyMatch(held -> held.fence().timeline() > timeline);
    }
}
