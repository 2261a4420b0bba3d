package larkspur.archive;

import java.io.IOException;
import larkspur.archive.v1.Gap;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Run;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Slice;

/**
 * A lookup's way round the lost indexes whose missing batches can't change its answer.
 *
 * @param mayMiss whether the one order that it seeks may have its only copy in such a batch
 */
record Detour(Lookup lookup, boolean mayMiss) {
    static Detour of(Lookup direct) throws IOException {
        Lookup.Builder lookup = direct.toBuilder();
        boolean mayMiss = false;
        for (Slice.Builder slice : lookup.getSlicesBuilderList()) {
            Index.Builder index = Index.newBuilder();
            for (Run run : Index.parseFrom(slice.getIndex()).getRunsList()) {
                Gap gap = run.getGap();
                if (run.hasGap() && mayPass(direct, gap)) {
                    mayMiss |= touchesCustomer(direct, gap);
                    if (gap.hasStandIn()) {
                        index.addRuns(gap.getStandIn());
                    }
                } else {
                    index.addRuns(run);
                }
            }
            slice.setIndex(index.build().toByteString());
        }
        return new Detour(lookup.build(), mayMiss);
    }

    private static boolean mayPass(Lookup lookup, Gap gap) {
        long latest = lookup.getLatestCopyEdition();
        return lookup.hasDepartures()
                && !(Finder.seeksOneOrder(lookup) ? overlaps(gap, latest, latest) : touchesCustomer(lookup, gap));
    }

    private static boolean touchesCustomer(Lookup lookup, Gap gap) {
        return lookup.getDepartures().getSpansList().stream()
                .anyMatch(span -> overlaps(gap, span.getFirst(), span.getLast()));
    }

    private static boolean overlaps(Gap gap, long first, long last) {
        return gap.getEditionsList().stream().anyMatch(edition -> first <= edition && edition <= last);
    }
}
