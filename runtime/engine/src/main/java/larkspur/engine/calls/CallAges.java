package larkspur.engine.calls;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts calls by their kind and by when they were asked for, so that finding the oldest of each kind reads no call. A scan of a busy
 * node's calls in flight would stall it for milliseconds. The kinds come from the calls, so a new operation needs no code here.
 */
final class CallAges {
    /** A call may be given an age that is this much too high. Ages are shown in seconds, and each cohort costs a change of a tree. */
    private static final int COHORT_MILLIS = 256;

    /** Calls of one kind that were asked for at about the same time. */
    static final class Cohort {
        private final Kind kind;
        private final long number;
        private long sinceMillis = Long.MAX_VALUE;
        private String error = "";
        private int calls;

        private Cohort(Kind kind, long number) {
            this.kind = kind;
            this.number = number;
        }

        /** One of its calls no longer counts. */
        void leave() {
            if (--calls == 0) {
                kind.cohorts.remove(number);
            }
        }
    }

    private static final class Kind {
        final String name;
        final boolean replayed;
        final boolean pending;
        final NavigableMap<Long, Cohort> cohorts = new TreeMap<>();

        @Nullable
        Cohort latest;

        Kind(String name, boolean replayed, boolean pending) {
            this.name = name;
            this.replayed = replayed;
            this.pending = pending;
        }
    }

    private final List<Kind> kinds = new ArrayList<>();

    /** Counts the task as it is now, until it leaves the cohort that is returned. */
    Cohort add(Task task) {
        Kind kind = kindOf(task.call.kind(), task.call.replay() > 0, task.trouble.isPending());
        long number = task.sinceMillis / COHORT_MILLIS;
        Cohort cohort = kind.latest;
        if (cohort == null || cohort.number != number || cohort.calls == 0) {
            cohort = kind.cohorts.computeIfAbsent(number, _ -> new Cohort(kind, number));
            kind.latest = cohort;
        }
        if (task.sinceMillis < cohort.sinceMillis) {
            cohort.sinceMillis = task.sinceMillis;
            cohort.error = task.trouble.error();
        }
        cohort.calls++;
        return cohort;
    }

    List<OldestWork> oldest(long nowMillis) {
        List<OldestWork> all = new ArrayList<>();
        for (Kind kind : kinds) {
            if (!kind.cohorts.isEmpty()) {
                Cohort oldest = kind.cohorts.firstEntry().getValue();
                all.add(new OldestWork(
                        kind.name,
                        kind.replayed,
                        kind.pending,
                        Math.max(0, nowMillis - oldest.sinceMillis),
                        oldest.error));
            }
        }
        return all;
    }

    private Kind kindOf(String name, boolean replayed, boolean pending) {
        for (int index = 0; index < kinds.size(); index++) {
            Kind kind = kinds.get(index);
            if (kind.replayed == replayed && kind.pending == pending && kind.name.equals(name)) {
                return kind;
            }
        }
        kinds.add(new Kind(name, replayed, pending));
        return kinds.getLast();
    }
}
