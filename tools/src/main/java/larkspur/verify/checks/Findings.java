package larkspur.verify.checks;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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

    private final transient Consumer<Finding> listener;

    Findings() {
        this(_ -> {});
    }

    /** @param listener hears of every case, and not only of the first few */
    Findings(Consumer<Finding> listener) {
        this.listener = listener;
    }

    /** With nothing counted, and the same listener. */
    Findings blank() {
        return new Findings(listener);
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
        flag(new Finding(promise, order.id(), Words.of(order) + ": " + what));
    }

    void flag(Promise promise, String what) {
        flag(new Finding(promise, null, what));
    }

    private void flag(Finding finding) {
        listener.accept(finding);
        Count count = countOf(finding.promise());
        count.violations++;
        if (count.examples.size() < EXAMPLES) {
            count.examples.add(finding.text());
        }
    }

    void add(Findings other) {
        other.counts.forEach((promise, theirs) -> {
            Count ours = countOf(promise);
            ours.checked += theirs.checked;
            ours.violations += theirs.violations;
            theirs.examples.stream().limit(EXAMPLES - ours.examples.size()).forEach(ours.examples::add);
        });
    }

    private Count countOf(Promise promise) {
        return counts.computeIfAbsent(promise, _ -> new Count());
    }
}
