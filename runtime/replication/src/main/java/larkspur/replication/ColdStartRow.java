package larkspur.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import larkspur.platform.StorageFailure;
import larkspur.replication.v1.ColdStart;
import larkspur.replication.v1.NodeEpoch;
import larkspur.storage.Draft;
import larkspur.storage.Effect.Kind;

/**
 * The epochs that had begun before a group's last cold start. A replica forgets only as it starts, so that cold start came after
 * whatever those replicas forgot, and their {@link StartGate#doubts doubts} need no second one.
 */
final class ColdStartRow {
    private static final ByteString KEY = ByteString.copyFrom(new byte[] {0, 'e'});

    private ColdStartRow() {}

    static void write(Draft draft, ColdStart start) {
        draft.write(Kind.PUT, KEY, start.toByteString());
    }

    static boolean settles(Draft draft, List<NodeEpoch> doubts) {
        return doubts.isEmpty() || read(draft).getEpochsList().containsAll(doubts);
    }

    private static ColdStart read(Draft draft) {
        ByteString row = draft.get(KEY);
        try {
            return row == null ? ColdStart.getDefaultInstance() : ColdStart.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageFailure("Could not read the epochs of a group's last cold start", e);
        }
    }
}
