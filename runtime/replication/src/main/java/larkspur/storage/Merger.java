package larkspur.storage;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import larkspur.platform.FileAbsent;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges one database's files, on threads that the node's databases share. Nothing waits for a merge, and one that can't be written
 * is tried again later, since its inputs are as good as before.
 */
final class Merger {
    private static final Logger LOG = LoggerFactory.getLogger(Merger.class);

    /** With this many files the usual thread is held up, perhaps for hours. Two sales leave fewer than 20. */
    private static final int FILES_FOR_RELIEF = 32;

    /** With this many files dead rows are dropped even while the loop is busy. */
    private static final int FILES_TO_TIDY_WHILE_BUSY = 24;

    /** Keeps the relief thread from being held up in its turn. It merges this much in about a minute. */
    private static final long MOST_RELIEF_BYTES = 1L << 30;

    /** With this many files reads have slowed, and merges no longer rest. */
    private static final int FILES_FOR_HASTE = 64;

    /** Merges get one of these. A sale needs about a hundredth of a core for them. */
    private static final int PARTS_OF_A_CORE = 6;

    private static final int BYTES_BETWEEN_LOOKS_AT_THE_DISK = 1 << 20;
    private static final Key LEAST_KEY = new Key(new byte[1]);

    private final FileSet files;
    private final Merges merges;
    private final Sealing sealing;
    private final Runnable onDamage;
    private final Lane usual;
    private final Lane relief;

    /** The inputs of the merges that are running. Guarded by this. */
    private final Set<SortedFile> claimed = new HashSet<>();

    private final AtomicBoolean putOff = new AtomicBoolean();

    /**
     * By how much a merge of all files had outgrown its estimate when it failed. Without this it would seem to fit for ever, and
     * writes would wait for it.
     */
    private volatile long underestimateBytes;

    /** How often a merge of all files has been asked for, and that count when the last one to succeed chose its inputs. */
    private final AtomicLong wholeAsked = new AtomicLong();

    private volatile long wholeDone;
    /** A seal that takes this file does all that was asked. While cuts come faster than they are sealed, no job ever takes all files. */
    private volatile @Nullable SortedFile newestWhenAsked;

    /** So that a seal which seems to fit, and does not, can't keep the merges that make room from their turn. */
    private volatile boolean sealHasFailed;

    private volatile boolean stopped;
    private volatile @Nullable StorageFailure failure;

    /** What this file and all older ones delete has left the sealed files. */
    private volatile @Nullable SortedFile newestPruned;

    /**
     * Adjacent files, newest first, and the cut at which they are to be sealed.
     *
     * @param onlyPrunes whether they stay as they are, and only the sealed rows that they delete go
     */
    private record Job(List<SortedFile> inputs, Cut cut, boolean onlyPrunes) {
        static Job merge(List<SortedFile> inputs) {
            return new Job(inputs, Cut.NONE, false);
        }
    }

    Merger(FileSet files, Merges merges, Sealing sealing, Runnable onDamage) {
        this.sealing = sealing;
        this.files = files;
        this.merges = merges;
        this.onDamage = onDamage;
        this.usual = new Lane(merges.usualThread, this::usualJob);
        this.relief = new Lane(merges.reliefThread, this::reliefJob);
    }

    void start() {
        merges.mergers.add(this);
        consider();
    }

    void mergeAll() {
        List<SortedFile> all = files.files();
        if (all.size() > 1) {
            newestWhenAsked = all.getFirst();
            wholeAsked.incrementAndGet();
            consider();
        }
    }

    boolean hasMergedAll() {
        return wholeDone == wholeAsked.get();
    }

    /** It does not touch the disk. */
    void consider() {
        List<SortedFile> all = files.files();
        if (!hasMergedAll()
                || !nextSeal().inputs.isEmpty()
                || !unpruned().isEmpty()
                || MergePolicy.due(all, files.sealed(), 0, Long.MAX_VALUE, true) > 0) {
            usual.ask();
        }
        if (all.size() >= FILES_FOR_RELIEF) {
            relief.ask();
        }
    }

    /** Throws what a merge has failed with, unless that can be tried again. */
    void requireSound() {
        StorageFailure found = failure;
        if (found != null) {
            throw found;
        }
    }

    /** The same, but damage is left to the repair that it has set off. */
    void requireNoFailedWrite() {
        StorageFailure found = failure;
        if (found != null && !(found instanceof Corruption)) {
            throw found;
        }
    }

    /** Ends any merge, so that the files can be closed. Returns false if it had been stopped before. */
    boolean stop() {
        boolean wasRunning = !stopped;
        stopped = true;
        merges.mergers.remove(this);
        usual.awaitEnd();
        relief.awaitEnd();
        return wasRunning;
    }

    /** The most that one merge may have to write. */
    long mergeableBytes() {
        return MergePolicy.sum(files.files(), file -> file.sizeBytes) + files.sealed().ungatheredBytes;
    }

    /** Of the merges that are running. */
    long writtenBytes() {
        return usual.writtenBytes + relief.writtenBytes;
    }

    MergeRoom roomForMerge(long spareBytes, boolean shortOfDisk) {
        List<SortedFile> all = files.files();
        long bytes = Math.max(1, liveBytes(all) - usual.writtenBytes);
        if (failure != null || bytes >= spareBytes) {
            return MergeRoom.NONE;
        }
        return new MergeRoom(MergePolicy.isWasteful(all, files.sealed(), shortOfDisk) ? bytes : 0, bytes);
    }

    private long liveBytes(List<SortedFile> all) {
        return Math.max(0, MergePolicy.estimateLiveBytes(all) + underestimateBytes);
    }

    private Job usualJob() {
        if (!claimed.isEmpty()) {
            return Job.merge(List.of());
        }
        Job seal = nextSeal();
        long sealBytes = MergePolicy.sum(seal.inputs, file -> file.sizeBytes)
                + (seal.cut == Cut.GATHER ? files.sealed().ungatheredBytes : 0);
        // Each try would write most of a day's rows before it met the damage.
        boolean awaitsRepair =
                seal.cut == Cut.GATHER && files.repairs.names().stream().anyMatch(files.sealed()::isUngathered);
        if (seal.inputs.isEmpty() || sealBytes >= files.spareBytes() || awaitsRepair) {
            List<SortedFile> inputs = usualInputs();
            // Deleted sealed rows count as no dead bytes, and a full shard takes no orders, and so reaches no cut.
            return inputs.isEmpty() && merges.isShortWith(0) ? new Job(unpruned(), Cut.NONE, true) : Job.merge(inputs);
        }
        List<SortedFile> instead = sealHasFailed ? usualInputs() : List.of();
        sealHasFailed = false;
        return instead.isEmpty() ? seal : Job.merge(instead);
    }

    /** The newest files, if they may delete rows that the sealed files still have. */
    private List<SortedFile> unpruned() {
        if (files.sealed().all.isEmpty()) {
            return List.of();
        }
        List<SortedFile> newer = files.files().stream()
                .takeWhile(file -> !file.equals(newestPruned))
                .toList();
        return newer.stream().anyMatch(file -> file.replacingRows > 0 || !file.ranges.isEmpty()) ? newer : List.of();
    }

    /** The files up to the oldest cut, which are mostly none. */
    private Job nextSeal() {
        List<SortedFile> all = sealing.tables().isEmpty() ? List.of() : files.files();
        for (int age = all.size() - 1; age >= 0; age--) {
            Cut cut = files.cutOf(all.get(age));
            if (cut != Cut.NONE) {
                return new Job(all.subList(age, all.size()), cut, false);
            }
        }
        return Job.merge(List.of());
    }

    /** These may run across a cut, which is then lost. That happens only when there is no room to seal. */
    private List<SortedFile> usualInputs() {
        List<SortedFile> all = files.files();
        if (hasMergedAll() && merges.mayWait() && all.size() < FILES_TO_TIDY_WHILE_BUSY) {
            // A backlog that drains would be rewritten each time that another fifth of the store has died.
            return all.subList(0, MergePolicy.dueBySize(all, files.spareBytes()));
        }
        boolean shortOfDisk = merges.isShortWith(0);
        int count = !hasMergedAll() && liveBytes(all) < files.spareBytes()
                ? all.size()
                : MergePolicy.due(all, files.sealed(), liveBytes(all), files.spareBytes(), shortOfDisk);
        if (count < MergePolicy.due(all, files.sealed(), 0, Long.MAX_VALUE, shortOfDisk)) {
            warnOnce("the disk has no room for it");
        }
        return all.subList(0, count);
    }

    private Job reliefJob() {
        List<SortedFile> newest = files.files().stream()
                .takeWhile(file -> !claimed.contains(file) && files.cutOf(file) == Cut.NONE)
                .toList();
        return Job.merge(
                newest.subList(0, MergePolicy.dueBySize(newest, Math.min(MOST_RELIEF_BYTES, files.spareBytes()))));
    }

    private synchronized Job claim(Supplier<Job> choice) {
        Job job = choice.get();
        claimed.addAll(job.inputs);
        return job;
    }

    private synchronized void release(List<SortedFile> inputs) {
        inputs.forEach(claimed::remove);
    }

    private void warnOnce(String reason) {
        if (putOff.compareAndSet(false, true)) {
            LOG.warn("A merge in {} is put off, and will be tried again: {}", files.folder(), reason);
        }
    }

    /** This database's turns on one of the threads. */
    private final class Lane {
        private final Executor thread;
        private final Supplier<Job> choice;
        private final AtomicBoolean asked = new AtomicBoolean();
        volatile long writtenBytes;
        private long reachedBytes;
        private Pace pace = new Pace(PARTS_OF_A_CORE);

        Lane(Executor thread, Supplier<Job> choice) {
            this.thread = thread;
            this.choice = choice;
        }

        void ask() {
            if (asked.compareAndSet(false, true)) {
                thread.execute(this::mergeIfDue);
            }
        }

        synchronized void awaitEnd() {}

        private synchronized void mergeIfDue() {
            asked.set(false);
            if (stopped || failure != null) {
                return;
            }
            long askedBefore = wholeAsked.get();
            SortedFile newestAsked = newestWhenAsked;
            List<SortedFile> all = files.files();
            Job job = claim(choice);
            boolean done = false;
            try {
                done = !job.inputs.isEmpty() && tryToDo(job);
                boolean sealsAllAsked = job.cut != Cut.NONE && newestAsked != null && job.inputs.contains(newestAsked);
                if (done && !job.onlyPrunes && (sealsAllAsked || job.inputs.containsAll(all))) {
                    wholeDone = askedBefore;
                }
            } catch (Corruption damage) {
                failure = damage;
                onDamage.run();
            } catch (StorageFailure found) {
                failure = found;
            } catch (RuntimeException bug) {
                failure = new StorageFailure("Could not merge files", bug);
            } finally {
                writtenBytes = 0;
                release(job.inputs);
            }
            if (job.cut != Cut.NONE) {
                sealHasFailed = !done;
                if (done) {
                    consider();
                }
            }
        }

        private boolean tryToDo(Job job) {
            List<SortedFile> inputs = job.inputs;
            // Only a merge that has nothing below it may drop deletes. Sealed files count as nothing once they are
            // pruned.
            boolean oldest = inputs.getLast().equals(files.files().getLast())
                    && files.sealed().all.stream()
                            .allMatch(run -> sealing.tables().containsKey(run.table));
            boolean whole = job.cut == Cut.NONE && !job.onlyPrunes && inputs.equals(files.files());
            pace = new Pace(PARTS_OF_A_CORE);
            try {
                if (oldest || job.onlyPrunes) {
                    new Pruner(files, sealing, inputs, this::afterRow).prune();
                }
                if (job.onlyPrunes) {
                    newestPruned = inputs.getFirst();
                    return true;
                }
                reachedBytes = 0;
                if (job.cut != Cut.NONE && oldest) {
                    seal(job);
                } else {
                    files.replace(inputs, write(inputs, oldest, null));
                }
                // A smaller merge may have been done in place of the one that is still put off.
                putOff.compareAndSet(oldest, false);
                if (oldest) {
                    underestimateBytes = 0;
                }
                return true;
            } catch (CancellationException _) {
                return false;
            } catch (FileAbsent absent) {
                warnOnce(String.valueOf(absent.getMessage()));
                return false;
            } catch (StorageFailure unwritten) {
                if (files.isInDoubt() || (unwritten instanceof Corruption damage && !files.repairs.take(damage))) {
                    throw unwritten;
                }
                if (whole) {
                    underestimateBytes =
                            Math.max(underestimateBytes, reachedBytes - MergePolicy.estimateLiveBytes(inputs));
                }
                warnOnce(String.valueOf(unwritten.getMessage()));
                return false;
            }
        }

        private void seal(Job job) {
            try (Sealer sealer = new Sealer(files, sealing, job.cut)) {
                SortedFile rest = write(job.inputs, true, sealer);
                files.seal(job.inputs, rest, sealer.runs());
                LOG.info(
                        "Sealed {} MiB of finished rows in {}{}",
                        sealer.sizeBytes() >> 20,
                        files.folder(),
                        job.cut == Cut.GATHER ? ", into files that are final" : "");
            }
        }

        private SortedFile write(List<SortedFile> inputs, boolean oldest, @Nullable Sealer sealer) {
            return files.write(oldest, Block.Packing.SMALL, writer -> merge(inputs, oldest, sealer, writer));
        }

        private void merge(List<SortedFile> inputs, boolean oldest, @Nullable Sealer sealer, SortedFileWriter writer) {
            if (!oldest) {
                for (SortedFile input : inputs) {
                    input.ranges.effects().forEach(writer::add);
                    writer.countHidden(input.hiddenRows);
                }
            }
            List<SealedRun> runs = sealer == null ? List.of() : sealer.taken;
            try (MergedFiles rows =
                    new MergedFiles(inputs, runs, MergedFiles.NO_SKIPPING, LEAST_KEY, null, new BlockPool())) {
                for (boolean more = rows.seek(LEAST_KEY); more; more = rows.next()) {
                    boolean stays = !oldest || rows.row().kind() != Effect.Kind.DELETE;
                    if (stays && (sealer == null || !sealer.take(rows.row()))) {
                        writer.add(rows.row());
                    }
                    afterRow(writer.sizeBytes() + (sealer == null ? 0 : sealer.sizeBytes()));
                }
            }
            if (sealer != null) {
                sealer.finish();
            }
            if (!oldest) {
                long freed = MergePolicy.sum(inputs, file -> file.sizeBytes) - writer.sizeBytes();
                writer.countDead(Math.max(0, MergePolicy.sum(inputs, file -> file.deadBytes) - Math.max(0, freed)));
            }
        }

        private void afterRow(long sizeBytes) {
            requireLeaveToGoOn(sizeBytes);
            if (files.files().size() < FILES_FOR_HASTE && !merges.areAwaited()) {
                pace.step();
            }
        }

        private void requireLeaveToGoOn(long sizeBytes) {
            reachedBytes = sizeBytes;
            if (stopped) {
                throw new CancellationException();
            }
            if (Math.abs(sizeBytes - writtenBytes) >= BYTES_BETWEEN_LOOKS_AT_THE_DISK) {
                writtenBytes = sizeBytes;
                if (files.spareBytes() < 0) {
                    throw new StorageFailure("the disk filled up while it ran");
                }
            }
        }
    }
}
