package larkspur.engine.fence;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import larkspur.engine.v1.StoredFence;
import larkspur.platform.ShardRange;
import larkspur.replication.Store;
import larkspur.replication.v1.LogPosition;
import larkspur.spi.Bytes;
import larkspur.spi.Fence;
import larkspur.spi.Position;

/** The row that holds a group's fence, and the rules by which that row changes. */
final class FenceRow {
    static final ByteString KEY = ByteString.copyFrom(new byte[] {0, 'f'});

    /** Stands among the fences that a new one replaces for having none. */
    private static final String NONE = "";

    private FenceRow() {}

    static Optional<StoredFence> read(Store store) {
        return Optional.ofNullable(store.get(KEY)).map(row -> Bytes.decode(StoredFence.parser(), row));
    }

    static void write(Store store, StoredFence row) {
        store.put(KEY, row.toByteString());
    }

    /** For a region at which the group has never had a fence. */
    static StoredFence.Claim firstClaim(String region) {
        return StoredFence.Claim.newBuilder()
                .setRegion(region)
                .addReplaces(NONE)
                .build();
    }

    /**
     * Replaces the row's fence. A region that has the old one may have heard of any write up to the last. One that is not known to
     * have it was sent no call under it, so its limit stays, and the old fence joins those that it may hold.
     */
    static StoredFence redrawn(StoredFence row, Fence next, Position lastWrite) {
        StoredFence.Builder redrawn = row.toBuilder().setFence(next.text());
        for (StoredFence.Claim.Builder claim : redrawn.getClaimsBuilderList()) {
            if (claim.getInstalled()) {
                claim.setInstalled(false).setUpTo(lastWrite.text());
            }
            claim.addReplaces(row.getFence());
        }
        return redrawn.build();
    }

    static StoredFence redrawn(StoredFence row, Fence next, LogPosition lastWrite) {
        return redrawn(row, next, new Position(Fence.parse(row.getFence()), lastWrite.getTerm(), lastWrite.getIndex()));
    }

    /** A first claim that also replaces the fence which was found, if that is of the group's own recovery and nobody has used it. */
    static Optional<StoredFence.Claim> overRecovery(
            StoredFence.Claim claim, Fence own, Fence found, Optional<Position> highest) {
        boolean isUnused = highest.filter(last -> last.fence().timeline() >= found.timeline())
                .isEmpty();
        return Optional.of(claim)
                .filter(_ -> lastTaken(own, claim).isEmpty()
                        && !claim.getReplacesList().contains(found.text()))
                .filter(_ -> own.timeline() > 0 && found.timeline() == own.timeline() && isUnused)
                .map(first -> first.toBuilder()
                        .addReplaces(found.text())
                        .setUpTo(highest.map(Position::text).orElse(""))
                        .build());
    }

    /** A cold start ends a split. The rows may be a copy whose original has forked, and only the child's own fence can show that. */
    static StoredFence afterColdStart(StoredFence row) {
        StoredFence.Builder started = row.toBuilder();
        return (row.hasSplit() ? started.setRevoking(row.getSplit()).clearSplit() : started).build();
    }

    /** The row of the half that goes on as the parent. */
    static StoredFence ofParent(StoredFence row, int child) {
        return row.toBuilder()
                .clearSplit()
                .putChildren(child, row.getSplit().getChildName())
                .build();
    }

    /** The row of a new shard. It replaces the fence that its parent installed for it, which fails if another copy of it has run. */
    static StoredFence ofChild(StoredFence row, LogPosition fork, RandomGenerator random) {
        Fence given = Fence.parse(row.getSplit().getChildFence());
        StoredFence.Builder child = row.toBuilder()
                .clearSplit()
                .clearChildren()
                .setBirthTerm(fork.getTerm())
                .setBirthIndex(fork.getIndex())
                .setName(row.getSplit().getChildName())
                .setFence(Fence.parse(row.getFence())
                        .next(given.timeline(), random)
                        .text());
        for (StoredFence.Claim.Builder claim : child.getClaimsBuilderList()) {
            claim.setInstalled(false)
                    .clearReplaces()
                    .addReplaces(given.text())
                    .setUpTo(new Position(given, 0, 0).text());
        }
        return child.build();
    }

    static ShardRange rangeOf(StoredFence row, int founded, int shard) {
        ShardRange range = ShardRange.ofNew(founded, shard);
        while (row.containsChildren(range.nextChild())) {
            range = range.lowerHalf();
        }
        return range;
    }

    static StoredFence.Claim installed(String region) {
        return StoredFence.Claim.newBuilder()
                .setRegion(region)
                .setInstalled(true)
                .build();
    }

    /** Whether no region is known to have taken any fence of the group, which has then never served. */
    static boolean isNew(StoredFence row) {
        return row.getClaimsList().stream()
                .allMatch(claim -> claim.getReplacesList().contains(NONE));
    }

    static Optional<Position> upTo(StoredFence.Claim claim) {
        return claim.getUpTo().isEmpty() ? Optional.empty() : Optional.of(Position.parse(claim.getUpTo()));
    }

    /** For a claim that is installed, this is a repeat, which only checks that the provider still has the fence. */
    static Witness.Installation installation(String caller, Fence fence, StoredFence.Claim claim) {
        List<Fence> replaces = claim.getInstalled()
                ? List.of(fence)
                : claim.getReplacesList().stream()
                        .filter(text -> !text.equals(NONE))
                        .map(Fence::parse)
                        .toList();
        return new Witness.Installation(
                caller, fence, replaces, claim.getReplacesList().contains(NONE), upTo(claim));
    }

    /** Whether a region that holds this fence has lost one that the group saw installed there. A fence never gives way to an older one. */
    static boolean showsLoss(Optional<Fence> held, Fence latest, StoredFence.Claim claim) {
        return lastTaken(latest, claim)
                .filter(seen -> held.map(fence -> fence.isOlderThan(seen)).orElse(true))
                .isPresent();
    }

    /** The last fence that the claim's region is known to have taken. */
    static Optional<Fence> lastTaken(Fence latest, StoredFence.Claim claim) {
        return claim.getInstalled()
                ? Optional.of(latest)
                : Optional.of(claim.getReplaces(0))
                        .filter(text -> !text.equals(NONE))
                        .map(Fence::parse);
    }
}
