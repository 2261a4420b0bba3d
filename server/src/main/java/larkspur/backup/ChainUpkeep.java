package larkspur.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainState;
import larkspur.backup.v1.ClusterShape;
import larkspur.platform.ShardRange;
import larkspur.replication.GroupId;
import org.jspecify.annotations.Nullable;

/** Samples and mends the files that a restore of one group would need, and deletes those that no restore needs any more. */
final class ChainUpkeep {
    private static final Duration PERIOD = Duration.ofMinutes(1);

    /** Listing every chain's bases costs more than a check does. */
    private static final Duration LONGEST_BETWEEN_DELETIONS = Duration.ofHours(1);

    /** Of a base, at each check. A small one is read whole, and a large one in turns, so that the store's traffic stays low. */
    private static final long CHECKED_BYTES = 4 << 20;

    private final Destination to;
    private final GroupFolder folder;
    private final AbandonedFolders abandoned;
    private final DependentChildren children;
    private final BackupAge age;
    private long checkedNanos;
    private long deletedNanos;
    private boolean busy;
    private @Nullable Chain damaged;

    /** Only the check that is running uses it. A term's first starts anywhere, so that short terms don't all read the same parts. */
    private int nextPart = -1;

    ChainUpkeep(Destination to, GroupFolder folder, ShardRange range, Map<Integer, String> children, BackupAge age) {
        this.children = new DependentChildren(folder, Map.copyOf(children));
        this.age = age;
        this.to = to;
        this.abandoned = new AbandonedFolders(folder, range);
        this.folder = folder;
        this.checkedNanos = to.loop().nanoTime();
        this.deletedNanos = checkedNanos - LONGEST_BETWEEN_DELETIONS.toNanos();
    }

    boolean hasFoundDamageIn(Chain chain) {
        return chain.equals(damaged);
    }

    /** Call it every second, with the state of the chain's last segment. */
    void advance(Chain chain, long nextSegment, ChainState stored) {
        if (busy || !stored.hasBase() || to.loop().nanoTime() - checkedNanos < PERIOD.toNanos()) {
            return;
        }
        busy = true;
        checkedNanos = to.loop().nanoTime();
        double where = to.random().nextDouble();
        to.bulk().run(() -> findDamage(new RestorePoint(chain, nextSegment - 1, stored), where), outcome -> {
            busy = false;
            outcome.ifPresent(damage ->
                    damage.ifPresentOrElse(what -> replaceBase(chain, what), () -> deleteOld(chain, stored.getBase())));
        });
    }

    /** The new base shares nothing with earlier ones. */
    private void replaceBase(Chain chain, String damage) {
        to.bulk().complain(damage + ". A new base is being written");
        damaged = chain;
    }

    private Optional<String> findDamage(RestorePoint point, double where) throws IOException {
        try {
            nextPart = BaseFolder.of(folder, point.base())
                    .check(nextPart < 0 ? (int) (where * Integer.MAX_VALUE) : nextPart, CHECKED_BYTES);
            List<RestorePoint.Span> spans = point.spans();
            long skipped = (long)
                    (where * spans.stream().mapToLong(RestorePoint.Span::count).sum());
            for (RestorePoint.Span span : spans) {
                if (skipped >= 0 && skipped < span.count()) {
                    span.chain().mend(span.first() + skipped);
                }
                skipped -= span.count();
            }
        } catch (DamagedBackup e) {
            return Optional.ofNullable(e.getMessage());
        }
        requireOtherGroups(point.state().getShape());
        return Optional.empty();
    }

    /** Nodes that each have a folder of their own under one path would all seem to be backed up. */
    private void requireOtherGroups(ClusterShape shape) throws IOException {
        Set<String> present = Set.copyOf(folder.files().store().children(folder.lineage()));
        for (GroupId group : Restore.groupsOf(shape)) {
            if (!present.contains(group.toString())) {
                throw new IOException("%s has nothing of %s. Every node must see the same store there"
                        .formatted(folder.files(), group));
            }
        }
    }

    private void deleteOld(Chain chain, BaseRef current) {
        Duration keep = to.keep().get();
        if (to.loop().nanoTime() - deletedNanos >= Math.min(keep.toNanos(), LONGEST_BETWEEN_DELETIONS.toNanos())) {
            deletedNanos = to.loop().nanoTime();
            long keptMillis = to.clock().millis() - keep.toMillis();
            long keptAge = age.millis() - keep.toMillis();
            to.bulk().run(() -> deleteBefore(keptMillis, keptAge, chain, BaseFolder.of(folder, current)), heldBack -> {
                // The child may be about to delete its own files, and each generation would otherwise add a whole
                // period.
                if (heldBack.orElse(false)) {
                    deletedNanos -= LONGEST_BETWEEN_DELETIONS.toNanos();
                }
            });
        }
    }

    /**
     * Keeps the latest sound base from before that time and that age, and all that follows it. Whatever a clock says, that is no later than the current base.
     * Nor is it later than a fork on which a child's backup still rests.
     *
     * @return whether a child has kept it from deleting more
     */
    private boolean deleteBefore(long millis, long ageMillis, Chain currentChain, BaseFolder current)
            throws IOException {
        List<Chain> chains = folder.chains();
        List<BaseFolder> bases = new ArrayList<>();
        for (Chain chain : chains) {
            bases.addAll(chain.bases());
        }
        boolean heldBack = false;
        for (int index = bases.indexOf(current); index >= 0; index--) {
            Optional<BaseRef> oldestKept = bases.get(index).finished().filter(base -> base.getAtMillis() <= millis);
            if (oldestKept.isEmpty() || ageOf(oldestKept.get()) > ageMillis) {
                continue;
            }
            if (children.needFilesBefore(oldestKept.get())) {
                heldBack = true;
            } else if (mayReplaceOlderFiles(oldestKept.get(), bases.subList(0, index), currentChain, current)) {
                // A base that is still being written shares only what the current one has.
                Set<String> shared = new HashSet<>();
                for (BaseFolder kept : bases.subList(index, bases.size())) {
                    shared.addAll(
                            kept.equals(current) ? BaseFolder.partsOf(kept.locate(kept.readManifest())) : kept.parts());
                }
                for (BaseFolder older : bases.subList(0, index)) {
                    older.deleteAllBut(shared);
                }
                String keptChain = oldestKept.get().getChain();
                for (Chain older : chains.stream()
                        .filter(chain -> chain.isBefore(keptChain))
                        .toList()) {
                    older.deleteAllSegments();
                }
                folder.chain(keptChain).deleteSegmentsBefore(oldestKept.get().getFirstSegment());
                abandoned.deleteBefore(folder.chain(keptChain));
                break;
            }
        }
        return heldBack;
    }

    /** Reads each part of the base that an older base could do without, unless what came before it has been deleted already. */
    private boolean mayReplaceOlderFiles(BaseRef base, List<BaseFolder> older, Chain chain, BaseFolder current)
            throws IOException {
        Optional<Set<String>> common = partsOfAll(older);
        if (common.isEmpty() && folder.chain(base.getChain()).firstSegment() >= base.getFirstSegment()) {
            return true;
        }
        Map<String, DamagedBackup> damage = BaseFolder.of(folder, base).checkAllBut(common.orElse(Set.of()));
        if (damage.isEmpty()) {
            return true;
        }
        String first = String.valueOf(damage.values().iterator().next().getMessage());
        boolean isShared = current.parts().stream().anyMatch(damage::containsKey);
        to.loop().execute(() -> {
            if (isShared) {
                replaceBase(chain, first);
            } else {
                to.bulk().complain(first + ". The files before that base are kept");
            }
        });
        return false;
    }

    /** The parts that each finished one of these bases needs. Empty if none is finished. */
    private static Optional<Set<String>> partsOfAll(List<BaseFolder> bases) throws IOException {
        Set<String> common = null;
        for (BaseFolder base : bases) {
            if (base.finished().isEmpty()) {
                continue;
            }
            if (common == null) {
                common = new HashSet<>(base.parts());
            } else {
                common.retainAll(new HashSet<>(base.parts()));
            }
        }
        return Optional.ofNullable(common);
    }

    /** A base that no chain has named never comes of age, since restores go on needing the one before it. */
    private long ageOf(BaseRef base) throws IOException {
        try {
            return base.hasAgeMillis() ? BaseFolder.of(folder, base).readEnd().getAgeMillis() : base.getAtMillis();
        } catch (DamagedBackup _) {
            return Long.MAX_VALUE;
        }
    }
}
