package larkspur.backup;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.Optional;
import larkspur.backup.v1.EntryId;
import larkspur.backup.v1.ShippedFences;
import larkspur.backup.v1.ShippedFences.Run;
import larkspur.replication.Store;
import larkspur.replication.v1.Fork;
import larkspur.replication.v1.LogPosition;
import larkspur.spi.Bytes;
import larkspur.spi.Fence;

/** The row by which a group tells its own chains in the store from those of another copy, or of a future that it has forgotten. */
record Ancestry(Store store) {
    private static final ByteString KEY = ByteString.copyFrom(new byte[] {0, 'b'});
    private static final int MOST_RUNS = 1000;

    /** Call it as a term begins, so that it joins the write that makes a cold start count. */
    void noteColdStart() {
        if (store.isColdStart() && store.get(KEY) != null) {
            ShippedFences.Builder row = read().toBuilder();
            row.getRunsBuilderList().stream()
                    .filter(run -> !run.hasLastWrite())
                    .forEach(run -> run.setLastWrite(lastWrite()));
            store.put(KEY, row.build().toByteString());
        }
    }

    /** A chain may be begun under the fence once this has committed. */
    void add(Fence fence) {
        if (runUnder(fence).isEmpty()) {
            ShippedFences.Builder row =
                    read().toBuilder().addRuns(Run.newBuilder().setFence(fence.text()));
            store.put(
                    KEY,
                    (row.getRunsCount() > MOST_RUNS ? row.removeRuns(0) : row)
                            .build()
                            .toByteString());
        }
    }

    /** For a fence under which another history has written too. No chain goes on from those, even after a recovery. */
    void disown(Fence fence) {
        ShippedFences row = read();
        store.put(
                KEY,
                row.toBuilder()
                        .clearRuns()
                        .addAllRuns(row.getRunsList().stream()
                                .filter(run -> !run.getFence().equals(fence.text()))
                                .toList())
                        .build()
                        .toByteString());
    }

    /** Whether the group has written under this fence, and still knows all that it wrote up to that entry. */
    boolean knows(Fence fence, EntryId write) {
        return runUnder(fence)
                .filter(run -> !run.hasLastWrite()
                        || (write.getIndex() <= run.getLastWrite().getIndex()
                                && write.getTerm() <= run.getLastWrite().getTerm()))
                .isPresent();
    }

    /** A chain counts a fork as a write, and the store doesn't. */
    EntryId lastWrite() {
        LogPosition last = store.lastFork()
                .map(Fork::getPosition)
                .filter(fork -> fork.getIndex() > store.lastWrite().getIndex())
                .orElseGet(store::lastWrite);
        return EntryId.newBuilder()
                .setTerm(last.getTerm())
                .setIndex(last.getIndex())
                .build();
    }

    private Optional<Run> runUnder(Fence fence) {
        return read().getRunsList().stream()
                .filter(run -> run.getFence().equals(fence.text()))
                .findFirst();
    }

    private ShippedFences read() {
        return Bytes.decode(ShippedFences.parser(), Objects.requireNonNullElse(store.get(KEY), ByteString.EMPTY));
    }
}
