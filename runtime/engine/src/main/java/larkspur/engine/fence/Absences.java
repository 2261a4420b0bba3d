package larkspur.engine.fence;

import java.util.List;
import java.util.stream.Stream;

/**
 * Says which witnesses a group that serves records as absent. If it then loses power, it starts again without them, so that an outage of
 * payment does not keep the shop closed after a power cut.
 *
 * <p>That is safe because the other witnesses hear of every later write, the one that ends an absence too. While no region answers, nobody
 * hears of that write, so nobody is recorded as absent.
 */
final class Absences {
    private Absences() {}

    /** @param before what is recorded. A new leader keeps that until it has found out for itself, since it may lose power first */
    static List<String> among(List<RegionFence> regions, BackupWitness backup, List<String> before) {
        if (!regions.stream().allMatch(region -> region.isRenewing() || region.isSilent())) {
            return before;
        }
        if (regions.stream().noneMatch(RegionFence::isRenewing)) {
            return List.of();
        }
        return Stream.concat(
                        regions.stream()
                                .filter(RegionFence::isSilent)
                                .map(region -> region.region().name()),
                        Stream.of(BackupWitness.NAME)
                                .filter(_ -> backup.mayBeLeftOut(before.contains(BackupWitness.NAME))))
                .toList();
    }
}
