package larkspur.intake.changes;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import larkspur.events.v1.LineUnits;
import larkspur.events.v1.Refund;

/** The units that an order's refunds have taken. A failed refund and all its retries are a family, whose units count once. */
final class RefundedUnits {
    private final List<Refund> refunds;
    private final List<List<Refund>> families = new ArrayList<>();

    RefundedUnits(List<Refund> refunds) {
        this.refunds = refunds;
        for (Refund refund : refunds) {
            List<Refund> joined = new ArrayList<>(List.of(refund));
            for (var each = families.iterator(); each.hasNext(); ) {
                List<Refund> family = each.next();
                if (family.stream().anyMatch(member -> retries(member, refund) || retries(refund, member))) {
                    joined.addAll(family);
                    each.remove();
                }
            }
            families.add(joined);
        }
    }

    /**
     * The lines for which a further refund must leave room. A family keeps all its units while a retry without lines stands, since that may
     * have paid for any of them. It also keeps them from a refund that is said to be for something else, as long as it is owed.
     */
    Stream<List<LineUnits>> takenBeside(Refund further, Collection<String> owed) {
        boolean forSomethingElse = further.hasRetryOf() && !isRetry(further);
        Stream<List<LineUnits>> kept = families.stream()
                .filter(family -> !hasAny(family, further.getRetryOf().getIdsList()))
                .filter(family -> (forSomethingElse && hasAny(family, owed))
                        || standing(family).anyMatch(RefundedUnits::isRetryWithoutLines))
                .map(family -> unclaimed(family).entrySet().stream()
                        .map(units -> LineUnits.newBuilder()
                                .setLine(units.getKey())
                                .setQuantity(Math.toIntExact(units.getValue()))
                                .build())
                        .toList());
        return Stream.concat(standing(refunds).map(Refund::getLinesList), kept);
    }

    /** The units of these failed refunds that no standing retry has taken over, by line. */
    SortedMap<Integer, Long> leftOf(List<String> failed) {
        SortedMap<Integer, Long> left = new TreeMap<>();
        for (List<Refund> family : families) {
            List<Refund> named = family.stream()
                    .filter(member -> failed.contains(member.getId()))
                    .toList();
            Map<Integer, Long> most = byLine(named.stream());
            boolean forAll = named.stream().anyMatch(RefundedUnits::isRetryWithoutLines);
            unclaimed(family)
                    .forEach((line, units) ->
                            left.merge(line, forAll ? units : Math.min(units, most.getOrDefault(line, 0L)), Long::sum));
        }
        return left;
    }

    /** A retry may be for any of its family's, since it names only the units that no other retry held. */
    Set<Integer> linesOf(Refund refund) {
        Stream<Refund> naming = isRetry(refund)
                ? families.stream()
                        .filter(family -> hasAny(family, List.of(refund.getId())))
                        .flatMap(List::stream)
                : Stream.of(refund);
        return byLine(naming).keySet();
    }

    static boolean isRetryWithoutLines(Refund refund) {
        return isRetry(refund) && refund.getLinesCount() == 0;
    }

    /** What the family was for, less what its standing members name. A retry may name more than the refund with which the family began. */
    private static Map<Integer, Long> unclaimed(List<Refund> family) {
        Map<Integer, Long> units = new TreeMap<>(byLine(family.stream().filter(member -> !isRetry(member))));
        family.forEach(member -> byLine(Stream.of(member)).forEach((line, own) -> units.merge(line, own, Math::max)));
        Map<Integer, Long> claimed = byLine(standing(family));
        units.replaceAll((line, all) -> (long) Math.clamp(all - claimed.getOrDefault(line, 0L), 0, Integer.MAX_VALUE));
        return units;
    }

    private static Map<Integer, Long> byLine(Stream<Refund> refunds) {
        return LineCounts.byLine(refunds.map(Refund::getLinesList));
    }

    private static Stream<Refund> standing(List<Refund> refunds) {
        return refunds.stream().filter(refund -> refund.getStatus() != Refund.Status.FAILED);
    }

    private static boolean hasAny(List<Refund> family, Collection<String> ids) {
        return family.stream().map(Refund::getId).anyMatch(ids::contains);
    }

    private static boolean isRetry(Refund refund) {
        return refund.getRetryOf().getIdsCount() > 0;
    }

    private static boolean retries(Refund retry, Refund failed) {
        return retry.getRetryOf().getIdsList().contains(failed.getId());
    }
}
