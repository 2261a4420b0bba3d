package larkspur.engine.calls;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Finds the oldest call of each kind among those that it is shown. The kinds come from the calls, so a new operation needs no code here. */
final class CallAges implements Consumer<Task> {
    private record Kind(String name, boolean replayed, boolean pending) {}

    private final Map<Kind, Task> oldest = new LinkedHashMap<>();

    @Override
    public void accept(Task task) {
        Kind kind = new Kind(task.call.kind(), task.call.replay() > 0, task.trouble.isPending());
        oldest.merge(kind, task, (one, other) -> one.sinceMillis <= other.sinceMillis ? one : other);
    }

    List<OldestWork> oldest(long nowMillis) {
        List<OldestWork> all = new ArrayList<>();
        oldest.forEach((kind, task) -> all.add(new OldestWork(
                kind.name,
                kind.replayed,
                kind.pending,
                Math.max(0, nowMillis - task.sinceMillis),
                task.trouble.error())));
        return all;
    }
}
