package larkspur.verify.checks;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import larkspur.verify.evidence.OrderEvidence;

/** How much was checked of each promise, how often it was broken, and the first few cases. For one thread. */
public final class Findings {
    static final int EXAMPLES = 5;

    private static final class Count {
        long checked;
        long violations;
        final List<String> examples = new ArrayList<>();
    }

    private final Map<Promise, Count> counts = new EnumMap<>(Promise.class);

    private final transient int mostExamples;

    Findings() {
        this(EXAMPLES);
    }

    Findings(int mostExamples) {
        this.mostExamples = mostExamples;
    }

    /** With nothing counted, and room for as many examples as this has. */
    Findings blank() {
        return new Findings(mostExamples);
    }

    public long checked(Promise promise) {
        return countOf(promise).checked;
    }

    public long violations(Promise promise) {
        return countOf(promise).violations;
    }

    public List<String> examples(Promise promise) {
        return List.copyOf(countOf(promise).examples);
    }

    public List<Promise> broken() {
        return counts.keySet().stream()
                .filter(promise -> violations(promise) > 0)
                .toList();
    }

    void count(Promise promise, long things) {
        countOf(promise).checked += things;
    }

    void flag(Promise promise, OrderEvidence order, String what) {
        flag(promise, Words.of(order) + ": " + what);
    }

    void flag(Promise promise, String what) {
        Count count = countOf(promise);
        count.violations++;
        if (count.examples.size() < mostExamples) {
            count.examples.add(what);
        }
    }

    void add(Findings other) {
        other.counts.forEach((promise, theirs) -> {
            Count ours = countOf(promise);
            ours.checked += theirs.checked;
            ours.violations += theirs.violations;
            theirs.examples.stream().limit(mostExamples - ours.examples.size()).forEach(ours.examples::add);
        });
    }

    private Count countOf(Promise promise) {
        return counts.computeIfAbsent(promise, _ -> new Count());
    }
}
