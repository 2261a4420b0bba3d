package larkspur.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainEnd;
import larkspur.backup.v1.ChainState;

/**
 * Notes every few seconds how far a chain has got, since no segment shows that later ones are gone. The group's row tells the next leader, and a file
 * beside the base tells a restore. Nothing waits for either.
 */
final class EndNotes {
    private static final Duration PERIOD = Duration.ofSeconds(3);

    private final Destination to;
    private final LedGroup group;
    private final BooleanSupplier isLive;

    /** Bases that have been replaced since the last note. A restore would take one of them if all newer files were gone. */
    private final Set<BaseRef> bases = new LinkedHashSet<>();

    private ChainEnd noted = ChainEnd.getDefaultInstance();
    private long notedNanos;
    private boolean busy;
    private boolean lastWriteFailed;

    /** The row's own entry is shipped too, and must not call for another. */
    private long markedIndex;

    EndNotes(Destination to, LedGroup group, BooleanSupplier isLive) {
        this.to = to;
        this.group = group;
        this.isLive = isLive;
        this.notedNanos = to.loop().nanoTime() - PERIOD.toNanos();
    }

    /** Blocks. Tells of the loss if the point's base has a note of a later segment, and the store doesn't reach that. */
    static void check(RestorePoint point, Restore.Choice choice) throws IOException {
        GroupFolder folder = point.chain().folder();
        if (!point.state().hasBase()
                || (choice.beforeMillis() < Long.MAX_VALUE
                        && folder.reaches(point.chain().name(), point.segment() + 1))) {
            return;
        }
        ChainEnd end;
        try {
            end = BaseFolder.of(folder, point.base()).readEnd();
        } catch (DamagedBackup _) {
            // Earlier releases wrote none.
            return;
        }
        if (!folder.reaches(end.getChain(), end.getSegment())) {
            choice.onDamage()
                    .accept(new DamagedBackup(folder.chain(end.getChain()).segmentPath(end.getSegment())
                            + " is missing, so the backup lacks its newest files"));
        }
    }

    /** Call it with each state that is found in the store, or stored. */
    void see(ChainState state) {
        if (state.hasBase()) {
            bases.add(state.getBase());
        }
    }

    /** Call it every second, with the chain's last segment. */
    void advance(Chain chain, long segment, ChainState stored) {
        ChainEnd end =
                ChainEnd.newBuilder().setChain(chain.name()).setSegment(segment).build();
        if (end.equals(noted) || to.loop().nanoTime() - notedNanos < PERIOD.toNanos()) {
            return;
        }
        notedNanos = to.loop().nanoTime();
        mark(chain, segment, stored);
        if (busy) {
            return;
        }
        busy = true;
        see(stored);
        List<BaseRef> due = List.copyOf(bases);
        boolean tidies = lastWriteFailed;
        to.segments().attempt(() -> write(chain, end, due, tidies), written -> {
            busy = false;
            lastWriteFailed = !written;
            if (written) {
                noted = end;
                due.forEach(bases::remove);
            }
        });
    }

    /** From now on the group writes to no store that lacks this segment. */
    void mark(Chain chain, long segment, ChainState stored) {
        if (isLive.getAsBoolean()
                && group.fence().isWorking()
                && stored.getLastWrite().getIndex() > markedIndex) {
            StoreMark.write(group.store(), to, chain, segment);
            markedIndex = Long.MAX_VALUE;
            group.store()
                    .whenCommitted(() -> markedIndex = group.store().lastWrite().getIndex());
        }
    }

    private static void write(Chain chain, ChainEnd end, List<BaseRef> bases, boolean tidies) throws IOException {
        // A bare mount point or a copy gets no file.
        chain.folder().files().requirePresent(chain.segmentPath(end.getSegment()));
        for (BaseRef base : bases) {
            BaseFolder folder = BaseFolder.of(chain.folder(), base);
            if (tidies) {
                folder.cancelWritesOfEnd();
            }
            folder.writeEnd(end.toBuilder().setAgeMillis(base.getAgeMillis()).build());
        }
    }
}
