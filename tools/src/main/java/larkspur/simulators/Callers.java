package larkspur.simulators;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Each caller's fence, highest position and lease, and the decisions that rest on them. */
final class Callers {
    /**
     * What is stored of one caller. A text is empty if there is no such thing.
     *
     * @param highest the highest position of a call
     * @param deletedUpTo the highest position whose calls can no longer be listed
     * @param lease null if the caller has never renewed one
     */
    record Row(
            String caller,
            String fence,
            String highest,
            String deletedUpTo,
            @Nullable Lease lease) {
        Row withFence(String next) {
            return new Row(caller, next, highest, deletedUpTo, lease);
        }

        Row withoutFence() {
            return withFence("");
        }

        String leased() {
            return lease == null ? "" : lease.position;
        }

        boolean hasLeaseOfAnotherFence() {
            return lease != null && !fence.isEmpty() && !lease.position.startsWith(fence + "-");
        }

        long renewal() {
            return lease == null ? 0 : lease.renewal;
        }

        /** The highest position of a call or of the lease. */
        String highestStored() {
            return later(highest, leased());
        }
    }

    /** The highest position that a caller has renewed its lease with, and the number of its latest renewal. */
    record Lease(String position, long renewal) {}

    private final Books books;
    private final Map<String, Row> rows = new HashMap<>();

    /** The callers whose highest position has risen since their row was stored. Many calls share a position. */
    private final Set<String> unstored = new HashSet<>();

    private long lastRenewal;

    Callers(Books books) {
        this.books = books;
        books.storedCallers().forEach(row -> rows.put(row.caller, row));
        lastRenewal = rows.values().stream().mapToLong(Row::renewal).max().orElse(0);
    }

    Row get(String caller) {
        Row row = rows.get(caller);
        return row == null ? new Row(caller, "", "", "", null) : row;
    }

    /** Those that have a fence or calls. */
    List<Row> known(String prefix) {
        return rows.values().stream()
                .filter(row -> row.caller.startsWith(prefix) && !(row.fence.isEmpty() && row.highest.isEmpty()))
                .sorted(Comparator.comparing(Row::caller))
                .toList();
    }

    /**
     * Checks a call's fence and notes its position, as one step. Gives null if the call may go on. Callers from before fences
     * send no position, and are served until a cluster's first fence.
     */
    @Nullable
    Result admit(Request request) {
        Stamp stamp = request.stamp();
        if (stamp == null) {
            return request.needsFence() && hasFencedCluster() ? Result.INVALID : null;
        }
        Row row = get(stamp.caller());
        if (row.fence.isEmpty() || !stamp.hasFence(row.fence)) {
            return Result.FENCED;
        }
        if (stamp.answered() != null && stamp.answered().compareTo(row.highest) > 0) {
            // Its folder is an old copy, unless check-provider only pretends that.
            changeAll(each -> isOfCheck(row.caller) && !each.equals(row) ? each : each.withoutFence());
            return Result.FENCED;
        }
        if (stamp.position().compareTo(row.highest) > 0) {
            rows.put(row.caller, new Row(row.caller, row.fence, stamp.position(), row.deletedUpTo, row.lease));
            unstored.add(row.caller);
        }
        return null;
    }

    /**
     * Stores an admitted call's position in the batch that has its effect and its line. A crash before that leaves none of the
     * three, as if the call had never arrived.
     */
    void store(Arrival arrival, long seq) {
        String caller = Objects.requireNonNull(arrival.request().stamp()).caller();
        if (unstored.remove(caller)) {
            books.putCaller(get(caller));
        }
        books.putPosition(arrival, seq);
    }

    /** Returns whether the caller now has that fence. */
    boolean install(String caller, String fence, List<String> replaces, String upTo) {
        Row row = get(caller);
        if (replaces.contains(row.fence) && row.highestStored().compareTo(upTo) <= 0) {
            put(row.withFence(fence));
        }
        return get(caller).fence.equals(fence);
    }

    /** Renews the caller's lease if the position is under its fence, and returns its row as it was before. */
    Row renew(String caller, String position) {
        Row row = get(caller);
        if (!row.fence.isEmpty() && position.startsWith(row.fence + "-")) {
            lastRenewal++;
            Lease lease = new Lease(later(row.leased(), position), lastRenewal);
            put(new Row(caller, row.fence, row.highest, row.deletedUpTo, lease));
        }
        return row;
    }

    long lastRenewal() {
        return lastRenewal;
    }

    private static String later(String position, String other) {
        return position.compareTo(other) > 0 ? position : other;
    }

    /** As when an adapter's database has been restored. */
    void loseFences() {
        changeAll(Row::withoutFence);
    }

    /** As when an adapter has deleted its old rows, and kept each caller's highest position and the notes of erasures. */
    void deletePositions() {
        changeAll(row -> new Row(row.caller, row.fence, row.highest, row.highest, row.lease));
    }

    private boolean hasFencedCluster() {
        return rows.keySet().stream().anyMatch(caller -> !isOfCheck(caller));
    }

    private static boolean isOfCheck(String caller) {
        return caller.startsWith("check-provider/");
    }

    private void changeAll(UnaryOperator<Row> change) {
        rows.values().stream().map(change).toList().forEach(this::put);
    }

    private void put(Row row) {
        rows.put(row.caller, row);
        books.putCaller(row);
    }
}
