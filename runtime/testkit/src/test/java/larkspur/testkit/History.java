package larkspur.testkit;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Every state that any leader of one store has made, as a tree. A store is linearizable if all that its clients are told
 * lies on one path, and no answer is older than one that was given before it was asked for.
 */
final class History {
    record State(int id, int parent, int depth, Consumer<NavigableMap<ByteString, ByteString>> change) {}

    private final List<State> states = new ArrayList<>(List.of(new State(0, 0, 0, _ -> {})));
    private State acknowledged = states.getFirst();
    private int answers;

    State state(int id) {
        return states.get(id);
    }

    State extend(State parent, Consumer<NavigableMap<ByteString, ByteString>> change) {
        State state = new State(states.size(), parent.id, parent.depth + 1, change);
        states.add(state);
        return state;
    }

    NavigableMap<ByteString, ByteString> rowsAt(State state) {
        Deque<State> path = new ArrayDeque<>();
        for (State at = state; at.depth > 0; at = state(at.parent)) {
            path.push(at);
        }
        NavigableMap<ByteString, ByteString> rows = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        path.forEach(step -> step.change.accept(rows));
        return rows;
    }

    /** Starts a request that has seen or made this state. Run the result when the store lets it be answered. */
    Runnable request(State seen) {
        State before = acknowledged;
        return () -> {
            if (!descends(seen, before) || !(descends(seen, acknowledged) || descends(acknowledged, seen))) {
                throw new AssertionError(
                        "An acknowledged write is missing: state %d at depth %d was shown after %d at %d"
                                .formatted(seen.id, seen.depth, acknowledged.id, acknowledged.depth));
            }
            acknowledged = seen.depth > acknowledged.depth ? seen : acknowledged;
            answers++;
        };
    }

    int answers() {
        return answers;
    }

    int acknowledgedWrites() {
        return acknowledged.depth;
    }

    private boolean descends(State state, State ancestor) {
        State at = state;
        while (at.depth > ancestor.depth) {
            at = state(at.parent);
        }
        return at.id == ancestor.id;
    }
}
