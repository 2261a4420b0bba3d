package larkspur.engine.fence;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Records at an adapter that a family of shards may have made calls of this cluster version, so that no release which would misread them
 * recovers a shard of that family. It is the fence of a caller that never calls, which adapters keep for good. Releases up to 0.6.0 know
 * no such mark. They stop all the same, because a recovery begins by reading its family's fences, and they can't parse this one.
 * The rules are checked in tests/models/way-back.pml.
 *
 * @param family see {@link CallerNames#familyPrefix}
 */
public record VersionMark(String family, int version) {
    private static final Pattern FORM = Pattern.compile("cluster-version-(\\d{1,9})");

    public String caller() {
        return family + fence();
    }

    public String fence() {
        return "cluster-version-" + version;
    }

    /** Empty if the text is not the fence of a mark. */
    public static OptionalInt versionIn(String fence) {
        Matcher mark = FORM.matcher(fence);
        return mark.matches() ? OptionalInt.of(Integer.parseInt(mark.group(1))) : OptionalInt.empty();
    }
}
