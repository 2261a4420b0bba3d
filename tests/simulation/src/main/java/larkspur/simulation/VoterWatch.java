package larkspur.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.Objects;
import larkspur.replication.Memberships;
import larkspur.replication.v1.Envelope;
import larkspur.replication.v1.Membership;
import larkspur.storage.Effects;
import larkspur.storage.Key;
import org.jspecify.annotations.Nullable;

/**
 * Reads each change of members off the wire, and fails the run if it gives one machine a majority of the voters. A group may be founded so,
 * since the first map knows no machines.
 */
final class VoterWatch {
    private static final Key ROW = Key.of(ByteString.copyFrom(new byte[] {0}));

    private VoterWatch() {}

    static MessageLite judge(Fleet fleet, int sender, MessageLite message) {
        if (message instanceof Envelope envelope) {
            changesIn(envelope).forEach(next -> judge(fleet, sender, envelope.getStore(), next));
        }
        return message;
    }

    private static void judge(Fleet fleet, int leader, String store, Membership next) {
        if (!areApart(fleet, next)
                && fleet.replicas(leader).stream()
                        .anyMatch(replica -> replica.id().toString().equals(store)
                                && Memberships.isLater(next, replica.members())
                                && areApart(fleet, replica.members()))) {
            throw new AssertionError(
                    "The voters %s of %s are on too few machines".formatted(next.getVotersList(), store));
        }
    }

    /** Of four voters two may share a machine, since a majority is three. */
    private static boolean areApart(Fleet fleet, Membership members) {
        long machines = members.getVotersList().stream()
                .map(fleet::profile)
                .map(profile -> profile.getMachine().isEmpty() ? profile.getUrl() : profile.getMachine())
                .distinct()
                .count();
        return machines >= Math.min(Layout.COPIES, members.getVotersCount());
    }

    static List<Membership> changesIn(Envelope envelope) {
        return envelope.getRaft().getAppend().getEntriesList().stream()
                .map(entry -> parse(Effects.soleValue(entry.getEffects(), ROW)))
                .filter(Objects::nonNull)
                .toList();
    }

    private static @Nullable Membership parse(@Nullable ByteString row) {
        try {
            return row == null ? null : Membership.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }
}
