package larkspur.backup;

import com.google.protobuf.ByteString;
import java.util.Objects;
import larkspur.backup.v1.LogSegment;
import larkspur.backup.v1.Promise;
import larkspur.platform.Seal;
import larkspur.replication.Store;
import larkspur.spi.Bytes;

/**
 * The row in which a group announces each segment that a 202 waits for, before it writes that segment. Nodes that are resumed from
 * snapshots of their memory have had no cold start, and their new entries take the terms and indexes of those that they have lost.
 * So only this tells a lost history's segments from those of a leader that has just died.
 */
record Promises(Store store) {
    static final ByteString KEY = ByteString.copyFrom(new byte[] {0, 'b', 'p'});
    private static final int DIGEST_BYTES = 16;

    Promise latest() {
        return Bytes.decode(Promise.parser(), Objects.requireNonNullElse(store.get(KEY), ByteString.EMPTY));
    }

    /** Returns the segment with its promise. It may be written once this has committed. */
    LogSegment make(LogSegment segment) {
        Promise promise = Promise.newBuilder()
                .setNumber(latest().getNumber() + 1)
                .setDigest(ByteString.copyFrom(Seal.sha256(segment.toByteArray()), 0, DIGEST_BYTES))
                .build();
        store.put(KEY, promise.toByteString());
        LogSegment.Builder promised = segment.toBuilder();
        promised.getStateBuilder().setPromise(promise);
        return promised.build();
    }

    /** A group promises nothing more until its last promise is stored or it has asked this, so it never gets past one that it lacks. */
    boolean hasMade(Promise found) {
        return found.getNumber() < latest().getNumber() || found.equals(latest());
    }
}
