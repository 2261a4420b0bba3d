package larkspur.verify.checks;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import larkspur.verify.evidence.OrderEvidence;

/** How much was checked of each promise, how often it was broken, and the first few cases. For one thread. */
public final class Findings {
    private static final int EXAMPLES = 5;

    private static final class Tally {
        long checked;
        long violations;
        final List<String> examples = new ArrayList<>();
    }

    private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

    public long checked(Promise promise) {
        return tally(promise).checked;
    }

    public long violations(Promise promise) {
        return tally(promise).violations;
    }

    public List<String> examples(Promise promise) {
        return List.copyOf(tally(promise).examples);
    }

    public List<Promise> broken() {
        return tallies.keySet().stream()
                .filter(promise -> violations(promise) > 0)
                .toList();
    }

    void count(Promise promise, long things) {
        tally(promise).checked += things;
    }

    void flag(Promise promise, OrderEvidence order, String what) {
        flag(promise, "order " + order.id() + " of " + order.customer() + ": " + what);
    }

    void flag(Promise promise, String what) {
        Tally tally = tally(promise);
        tally.violations++;
        if (tally.examples.size() < EXAMPLES) {
            tally.examples.add(what);
        }
    }

    void add(Findings other) {
        other.tallies.forEach((promise, theirs) -> {
            Tally ours = tally(promise);
            ours.checked += theirs.checked;
            ours.violations += theirs.violations;
            theirs.examples.stream().limit(EXAMPLES - ours.examples.size()).forEach(ours.examples::add);
        });
    }

    private Tally tally(Promise promise) {
        return tallies.computeIfAbsent(promise, _ -> new Tally());
    }
}
