package larkspur.backup;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import larkspur.archive.ObjectStore;
import larkspur.backup.v1.ChainState;
import larkspur.backup.v1.LogSegment;
import larkspur.spi.Fence;

/**
 * The numbered segments, and the bases, that one leader has written without a gap. Nobody else writes in its folder, so neither a deposed
 * leader nor another copy of the group can overwrite anything. Names sort by the timeline, the cold start and the term.
 */
record Chain(GroupFolder folder, String name) {
    private static final Pattern NAME = Pattern.compile("([0-7][0-9a-f]{7}-){2}[0-9a-f]{16}_\\d{10}_\\d{6}");
    private static final Pattern DIGITS = Pattern.compile("\\d{1,6}");

    /** Segments lie in folders of this many, on three levels, so three short listings find the last. */
    private static final int FAN_OUT = 1000;

    private static final int LEVELS = 3;

    /** @param number rises within a term */
    static String nameOf(Fence fence, int term, int number) {
        return String.format(Locale.ROOT, "%s_%010d_%06d", fence.text(), term, number);
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    Fence fence() {
        return Fence.parse(name.substring(0, name.indexOf('_')));
    }

    int term() {
        return Integer.parseInt(name.split("_", -1)[1]);
    }

    boolean isBefore(String other) {
        return name.compareTo(other) < 0;
    }

    enum Appended {
        STORED,
        /** The store lacks the segment before it, as a bare mount point does. No restore could then reach this one. */
        AFTER_A_GAP,
        /** The store has another segment of this number, so this leader has forgotten what it wrote. */
        TAKEN
    }

    Appended append(long number, LogSegment segment, Optional<StoreMark> mark) throws IOException {
        if (!hasSegmentBefore(number, segment.getState(), mark)) {
            return Appended.AFTER_A_GAP;
        }
        if (!folder.files().writeOnce(segmentPath(number), segment.toByteArray())) {
            return Appended.TAKEN;
        }
        return hasSegmentBefore(number, segment.getState(), mark) ? Appended.STORED : Appended.AFTER_A_GAP;
    }

    /**
     * Takes the place of the next segment, with one that has no entries. A copy of the group that still writes this chain then finds its
     * next segment {@link Appended#TAKEN}. Returns false if it was first.
     */
    boolean endAfter(long last) throws IOException {
        ChainState.Builder state = read(last).getState().toBuilder();
        if (folder.files().needsOldSecret(segmentPath(last))) {
            // This segment would hide that the base needs that secret too.
            state.clearDoubledChain();
        }
        return append(last + 1, LogSegment.newBuilder().setState(state).build(), Optional.empty()) == Appended.STORED;
    }

    /** The chain that a restore would look at first, if that is a later one than this. */
    Optional<Chain> successor() throws IOException {
        for (Chain other : folder.chains().reversed()) {
            if (isBefore(other.name) && other.lastSegment() >= 0) {
                return Optional.of(other);
            }
        }
        return Optional.empty();
    }

    private boolean hasSegmentBefore(long number, ChainState state, Optional<StoreMark> mark) throws IOException {
        StoreMark.require(mark, folder.files());
        try {
            if (number > 0) {
                folder.files().requirePresent(segmentPath(number - 1));
            } else if (!state.getParent().isEmpty()) {
                folder.files().requirePresent(folder.chain(state.getParent()).segmentPath(state.getParentSegment()));
            }
            return true;
        } catch (DamagedBackup _) {
            return false;
        }
    }

    LogSegment read(long number) throws IOException {
        return LogSegment.parseFrom(folder.files().read(segmentPath(number)));
    }

    /** See {@link BackupFiles#mend}. A segment's leader may have died before it had written the second copy, or made either durable. */
    void mend(long number) throws IOException {
        var _ = folder.files().mend(segmentPath(number));
    }

    /** Deletes what failed writes of this segment have left, which no listing shows. */
    void cancelWritesOf(long number) throws IOException {
        String segment = segmentPath(number);
        folder.files().store().cancelUploads(segment.substring(0, segment.lastIndexOf('/')));
    }

    /** The number of its last segment, or -1 if it has none. */
    long lastSegment() throws IOException {
        return firstIn(path() + "/log", 0, LEVELS, List::reversed);
    }

    /** The same for the first that has not been deleted. */
    long firstSegment() throws IOException {
        return firstIn(path() + "/log", 0, LEVELS, UnaryOperator.identity());
    }

    private long firstIn(String path, long number, int levels, UnaryOperator<List<String>> order) throws IOException {
        if (levels == 0) {
            return number;
        }
        for (String child : order.apply(numberedIn(path))) {
            long first = firstIn(path + "/" + child, number * FAN_OUT + Long.parseLong(child), levels - 1, order);
            if (first >= 0) {
                return first;
            }
        }
        return -1;
    }

    /** With the one that its leader may have died writing. */
    void deleteAllSegments() throws IOException {
        deleteSegmentsBefore(lastSegment() + 1);
        folder.files().store().cancelUploads(path());
    }

    void deleteSegmentsBefore(long number) throws IOException {
        ObjectStore store = folder.files().store();
        String kept = segmentPath(number);
        for (String upper : numberedIn(path() + "/log")) {
            for (String lower : numberedIn(path() + "/log/" + upper)) {
                String leaf = path() + "/log/" + upper + "/" + lower;
                if (leaf.compareTo(kept) < 0) {
                    store.delete(store.list(leaf).stream()
                            .filter(file -> file.compareTo(kept) < 0)
                            .toList());
                }
            }
        }
    }

    private List<String> numberedIn(String path) throws IOException {
        return folder.files().store().children(path).stream()
                .map(BackupFiles::originalOf)
                .filter(DIGITS.asMatchPredicate())
                .distinct()
                .toList();
    }

    /** Oldest first, with those that were never finished. */
    List<BaseFolder> bases() throws IOException {
        String bases = path() + "/bases";
        return folder.files().store().children(bases).stream()
                .map(base -> new BaseFolder(folder.files(), bases + "/" + base))
                .toList();
    }

    String segmentPath(long number) {
        return String.format(
                Locale.ROOT,
                "%s/log/%06d/%03d/%03d",
                path(),
                number / FAN_OUT / FAN_OUT,
                number / FAN_OUT % FAN_OUT,
                number % FAN_OUT);
    }

    String path() {
        return folder.path() + "/" + name;
    }
}
