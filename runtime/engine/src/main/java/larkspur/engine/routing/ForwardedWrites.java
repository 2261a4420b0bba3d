package larkspur.engine.routing;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import larkspur.engine.v1.Question;

/** The forwarded writes that one term has taken, so that it takes none twice. */
final class ForwardedWrites {
    private static final int KEPT_FOR_EACH_ASKER = 256;

    private final Map<Long, NavigableSet<Long>> newestByAsker = new HashMap<>();

    /** False for a repeat, and for a question that so many have overtaken that it might be one. */
    boolean add(Question question) {
        NavigableSet<Long> newest = newestByAsker.computeIfAbsent(question.getAsker(), _ -> new TreeSet<>());
        return newest.add(question.getId())
                && (newest.size() <= KEPT_FOR_EACH_ASKER || newest.removeFirst() != question.getId());
    }
}
