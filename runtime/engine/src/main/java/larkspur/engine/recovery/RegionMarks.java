package larkspur.engine.recovery;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.spi.Fence;

/**
 * The names of the fences by which a recovery records a new list of regions at the providers, where no restore takes it back. Nobody
 * calls under them. Each region first gets a mark of its own, and then all get their count. So whoever finds a count can tell whether
 * its own list leads to all of those regions.
 */
final class RegionMarks {
    private static final Pattern MARK = Pattern.compile("(.*/regions-([0-9a-f-]{34})/)(member|count)-(\\d{1,9})");
    private static final Pattern PREDECESSOR = Pattern.compile(".*/without-([\\w-]+)/regions-.*");

    private RegionMarks() {}

    static String member(String family, Fence recovery, int index) {
        return family + "regions-" + recovery.text() + "/member-" + index;
    }

    static String count(String family, Fence recovery, int regions) {
        return family + "regions-" + recovery.text() + "/count-" + regions;
    }

    /** Tells the listed adapters of one that the recovery goes on without. Release 0.5.0 reads it as a list that it can't complete. */
    static String predecessor(String family, Fence recovery, String adapter) {
        return count(family + "without-" + adapter + "/", recovery, 1);
    }

    /** The id in a mark of that kind. */
    static Optional<String> predecessorIn(String caller) {
        return Optional.of(PREDECESSOR.matcher(caller)).filter(Matcher::matches).map(mark -> mark.group(1));
    }

    static boolean isMark(String caller) {
        return MARK.matcher(caller).matches();
    }

    /** Whether it is the mark of a list that came after this timeline. */
    static boolean isAfter(int timeline, String caller) {
        Matcher mark = MARK.matcher(caller);
        return mark.matches() && Fence.parse(mark.group(2)).timeline() > timeline;
    }

    /** Whether each count comes with all its members. */
    static boolean areComplete(List<String> marks) {
        return marks.stream()
                .filter(mark -> predecessorIn(mark).isEmpty())
                .map(MARK::matcher)
                .filter(mark -> mark.matches() && mark.group(3).equals("count"))
                .allMatch(count -> Integer.parseInt(count.group(4))
                        == marks.stream()
                                .filter(mark -> mark.startsWith(count.group(1) + "member-"))
                                .distinct()
                                .count());
    }
}
