package larkspur.health;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import larkspur.api.v1.Finding;
import larkspur.api.v1.WorkAge;

/** Takes what checks find and measure. */
public final class Findings {
    private final List<Finding.Builder> found = new ArrayList<>();
    private final List<WorkAge> work = new ArrayList<>();
    private final Map<String, Double> measures = new TreeMap<>();

    /**
     * Raises a finding, and returns it for its subject, detail, counts, age or another severity. The node or shard is added by itself.
     *
     * @param summary one sentence. Findings of several nodes are merged, so write numbers as {@linkplain FindingText placeholders}
     */
    public Finding.Builder raise(Alarm alarm, String summary) {
        Finding.Builder finding = alarm.finding(summary);
        found.add(finding);
        return finding;
    }

    /** States a figure of this node, whether it is good or bad. The name ends in its unit. */
    public void measure(String name, double value) {
        measures.put(name, value);
    }

    /** States how long a group's oldest work of one kind has waited, whether that is too long or not. */
    public void oldest(String kind, long ageMillis) {
        work.add(WorkAge.newBuilder().setKind(kind).setAgeMillis(ageMillis).build());
    }

    /** A check that throws has shown nothing. That must neither halt the node nor pass for good news. */
    void run(Runnable check) {
        try {
            check.run();
        } catch (RuntimeException e) {
            raise(Alarm.CHECK_FAILED, "A health check has failed, so what it watches is unknown.")
                    .setDetail(e.toString());
        }
    }

    public List<Finding.Builder> found() {
        return found;
    }

    List<WorkAge> work() {
        return work;
    }

    Map<String, Double> measures() {
        return measures;
    }
}
