package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Sweep;
import larkspur.intake.v1.SweepProgress;
import larkspur.platform.Loop;
import larkspur.spi.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes erased customers' data from the files of the shards that this node leads. It reads every file of orders, since no index
 * names an outdated copy or what a crash has left behind. The shard keeps its place, so another node can go on from there.
 */
final class ErasureSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(ErasureSweeper.class);
    private static final int ROUNDS_IN_THE_TIME = 30;
    private static final Duration LONGEST_REST = Duration.ofSeconds(20);
    /** 8 MB a second, of which decoding takes about a twentieth of a core. */
    private static final long REST_NANOS_A_BYTE = 125;

    private static final int FILES_BETWEEN_REPORTS = 16;

    /** The parts of a split shard sweep the same files, and get in each other's way. So only a file that fails this often is reported. */
    private static final int MOST_TRIES = 8;

    /** The longest pause after a first failure. It doubles with each. */
    private static final Duration FIRST_BACKOFF = Duration.ofMillis(50);

    private record File(ShardFiles folder, ByteString name) {}

    private final Loop loop;
    private final RandomGenerator random;
    private final Intakes intakes;
    private final Labels labels;
    private final StoreWorker worker;
    private final Supplier<Duration> eraseWithin;
    private final Map<ShardFiles, FileEraser.Replaced> undeleted = new ConcurrentHashMap<>();

    /** By shard, the latest sweep if it has failed to clean some files. */
    private final Map<Integer, Run> unfinished = new HashMap<>();

    ErasureSweeper(
            Loop loop,
            RandomGenerator random,
            Intakes intakes,
            Labels labels,
            StoreWorker worker,
            Supplier<Duration> eraseWithin) {
        this.loop = loop;
        this.random = random;
        this.intakes = intakes;
        this.labels = labels;
        this.worker = worker;
        this.eraseWithin = eraseWithin;
    }

    void rest() {
        long nanos = Math.min(LONGEST_REST.toNanos(), eraseWithin.get().toNanos() / ROUNDS_IN_THE_TIME);
        loop.schedule(Duration.ofNanos(nanos), () -> visitFrom(0));
    }

    private void visitFrom(int first) {
        Optional<Home> home = labels.usable();
        for (int shard = first; home.isPresent() && shard < intakes.shards(); shard++) {
            if (intakes.leads(shard)) {
                visit(shard, home.get());
                return;
            }
        }
        rest();
    }

    private void visit(int shard, Home home) {
        SweepProgress.Builder question = SweepProgress.newBuilder()
                .setEraseWithinMillis(eraseWithin.get().toMillis());
        intakes.ask(
                shard,
                ArchiveRequest.newBuilder().setSweep(question),
                reply -> reply.map(answer -> answer.getChore().getSweep())
                        .filter(due -> due.getErasuresCount() > 0)
                        .ifPresentOrElse(due -> new Run(shard, home, due).start(), () -> revisit(shard, home)));
    }

    /** Keeps the alarm on between sweeps, and cleans a file as soon as it has been put back. */
    private void revisit(int shard, Home home) {
        Run last = unfinished.get(shard);
        if (last == null || last.failed.isEmpty() || !last.home.equals(home)) {
            unfinished.remove(shard);
            visitFrom(shard + 1);
        } else {
            last.retry();
        }
    }

    /** One shard's sweep, until it ends or the whole archive fails. */
    private final class Run {
        private final int shard;
        private final Home home;
        private final Sweep sweep;
        private final List<ShardFiles> folders;
        private final FileEraser eraser;
        private final Deque<File> failed = new ArrayDeque<>();

        Run(int shard, Home home, Sweep sweep) {
            this.shard = shard;
            this.home = home;
            this.sweep = sweep;
            this.folders = Stream.concat(Stream.of(home.id()), sweep.getFormerArchivesList().stream())
                    .map(id -> ShardFiles.orders(home.store(), id, intakes.folderOf(shard)))
                    .toList();
            this.eraser = new FileEraser(sweep.getErasuresList(), home::require, undeleted);
        }

        void start() {
            worker.run(
                    () -> home.within(this::filesLeft),
                    files -> files.ifPresentOrElse(all -> next(all, 0), this::leave));
        }

        void retry() {
            int others = failed.size() - 1;
            clean(failed.removeFirst(), 0, () -> {
                if (failed.size() == others) {
                    revisit(shard, home);
                } else {
                    leave();
                }
            });
        }

        private List<File> filesLeft() throws IOException {
            List<File> files = new ArrayList<>();
            for (ShardFiles folder : folders) {
                // Before the list, so that each upload is either stopped or listed.
                home.store().cancelUploads(folder.folder());
                folder.list().forEach(name -> files.add(new File(folder, name)));
            }
            return files.stream()
                    .filter(file -> Bytes.compare(file.name, sweep.getLastFile()) > 0)
                    .sorted(Comparator.comparing(File::name, Bytes::compare))
                    .toList();
        }

        private void next(List<File> files, int done) {
            Runnable goOn = () -> clean(files.get(done), 0, () -> next(files, done + 1));
            if (done == files.size()) {
                end();
            } else if (done > 0 && done % FILES_BETWEEN_REPORTS == 0 && failed.isEmpty()) {
                report(SweepProgress.newBuilder().setLastFile(files.get(done - 1).name), goOn);
            } else if (intakes.leads(shard) && labels.usable().equals(Optional.of(home))) {
                goOn.run();
            } else {
                leave();
            }
        }

        private void end() {
            unfinished.put(shard, this);
            report(SweepProgress.newBuilder().setEnd(failed.isEmpty()), () -> {
                if (failed.isEmpty()) {
                    LOG.info("Swept the archive of shard {} for {} erasures", shard, sweep.getErasuresCount());
                }
                leave();
            });
        }

        private void clean(File file, int failures, Runnable then) {
            ByteString nonce = Bytes.of(random.nextLong(), random.nextLong());
            step(file, failures, then, () -> switch (eraser.eraseFrom(file.folder, file.name, nonce)) {
                case FileEraser.Clean(long bytesRead) ->
                    () -> loop.schedule(Duration.ofNanos(bytesRead * REST_NANOS_A_BYTE), then);
                case FileEraser.Replaced replaced -> () -> deleteOld(file, replaced, failures, then);
            });
        }

        /** A copy for a move could otherwise pass the folder before the replacement is there, and the original after it is gone. */
        private void deleteOld(File file, FileEraser.Replaced replaced, int failures, Runnable then) {
            labels.confirm(home, stillHome -> {
                if (!stillHome) {
                    undeleted.clear();
                    leave();
                    return;
                }
                step(file, failures, then, () -> {
                    eraser.deleteOld(replaced);
                    return () -> clean(file, failures, then);
                });
            });
        }

        /** @param work returns what to do next on the loop */
        private void step(File file, int failures, Runnable then, StoreWorker.Work<Runnable> work) {
            worker.<Runnable>run(
                    () -> {
                        try {
                            return work.run();
                        } catch (IOException | UncheckedIOException e) {
                            home.require();
                            return () -> fail(file, failures, e, then);
                        }
                    },
                    next -> next.orElse(this::leave).run());
        }

        private void fail(File file, int earlierFailures, Exception cause, Runnable then) {
            if (earlierFailures + 1 < MOST_TRIES) {
                Duration pause = Duration.ofNanos(random.nextLong(FIRST_BACKOFF.toNanos() << earlierFailures));
                loop.schedule(pause, () -> clean(file, earlierFailures + 1, then));
            } else {
                // It may never be mended, so it must not hold up the other files.
                worker.complain(cause.toString());
                failed.addLast(file);
                then.run();
            }
        }

        private void report(SweepProgress.Builder progress, Runnable goOn) {
            progress.setTimeline(sweep.getTimeline()).setRound(sweep.getRound());
            intakes.ask(shard, ArchiveRequest.newBuilder().setSweep(progress), reply -> {
                if (reply.isPresent() && intakes.leads(shard)) {
                    goOn.run();
                } else {
                    leave();
                }
            });
        }

        private void leave() {
            visitFrom(shard + 1);
        }
    }
}
