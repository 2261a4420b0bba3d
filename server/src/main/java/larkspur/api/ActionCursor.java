package larkspur.api;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The last action of a page. Actions are listed by falling sequence number, and those with the same number by falling source.
 *
 * @param source the action's shard, or a negative number for a change of settings
 * @param jobs digests of the latest starts and stops of jobs that have been shown. Other shards have recorded the same a little earlier
 */
record ActionCursor(long sequence, long source, List<Long> jobs) {
    static final ActionCursor START = new ActionCursor(Long.MAX_VALUE, Long.MIN_VALUE, List.of());

    private static final int MOST_JOBS = 32;

    ActionCursor {
        jobs = List.copyOf(jobs.subList(Math.max(0, jobs.size() - MOST_JOBS), jobs.size()));
    }

    static ActionCursor parse(String text) {
        if (text.isEmpty()) {
            return START;
        }
        if (!text.matches("[1-9][0-9]{0,17}(_-?[0-9]{1,18}){1," + (1 + MOST_JOBS) + "}")) {
            throw Problem.badCursor();
        }
        List<Long> numbers = Stream.of(text.split("_", -1)).map(Long::valueOf).toList();
        return new ActionCursor(numbers.get(0), numbers.get(1), numbers.subList(2, numbers.size()));
    }

    /** The later pages have those of this source's actions whose sequence numbers are lower than the result. */
    long boundFor(long otherSource) {
        return otherSource < source ? sequence + 1 : sequence;
    }

    String text() {
        return Stream.concat(Stream.of(sequence, source), jobs.stream())
                .map(String::valueOf)
                .collect(Collectors.joining("_"));
    }
}
